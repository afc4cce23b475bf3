# Withdrawing a base that later versions use

A version reads frames of earlier contents by content ID, and routers serve a content only while a name has it. So each version published an
alias of every content that it used. An independent check fetched a withdrawn build whole through that alias, including the files that its successor had deleted.

| Option | Result |
|---|---|
| Refuse to resolve aliases | The footer of the later version has the content ID, so any client could still request every generation. Not enough |
| Rewrite the later versions at the unpublish | Their names are immutable, and consoles have preloaded them. Rejected |
| Copy the used frames into each version | Loses the reuse of uploads and caches: 627 instead of 77 MB for kart. Rejected |
| Origins read the preload plans of the later versions | Routers would not know what to erase, and origins would parse trees. Rejected |
| **The alias lists its generations** | Every node derives the published set from its catalog, also after a restart |

A manifest stays within 800 bytes, because a routing message has 32 of them. That holds about 250 ranges; a content with more gets several
aliases. An origin can now hold part of a content, so a transfer has a set of generations, and restarts if a record changes that set.
It has no SHA-256 of the whole to compare, and reads each generation back against its hash page instead.

A frame is the smallest unit that a client can decode, so dead chunks beside live ones remain. Repacking every frame with a dead chunk would make a
1 kB edit upload about three frames. Only deleted files get that treatment, because a file that was shipped by mistake is the usual reason to withdraw a build.
It costs uploads, not updates: 81.8 instead of 77.3 MB for kart, 140.9 instead of 120.4 for widelands, 25.0 instead of 23.9 for Hedgewars, and nothing for four other programs.

## Aliases of an interrupted publish

Aliases were committed before the upload, so a kill at any time left them. After the vote they could be missing, and an unpublish of the base would then
destroy a published version. They are now committed between the upload and the vote, and `unpublish` removes those that keep withdrawn data without a version.

It cannot tell a killed publisher from a slow one. It therefore first commits a *fence*, a record that changes nothing, on the version's name.
The publisher reads that name's sequence number before its aliases, and refuses to publish after a later tombstone.
That replaces a second publish of all aliases after the vote, which came too late if the data was already erased.

A stress test ran 120 publishes against an unpublish of their base, and killed half of them. No published version lost data, but 3 bases stayed on the disks: an alias
whose vote was killed is not listed, and its vote reserved the content. An origin now drops an uncommitted alias together with the last name that has its generations.
The repeated test left no content after a purge.

## A cleanup that hid the unpublish

The `names` profile of the promise check found a linearizability violation in 2 of 72 runs on real processes. An `unpublish` committed its tombstone, and then could
not list the aliases, because the network key had just changed. It exited 3 with no hint that the name was withdrawn. The simulated check cannot see this,
because it runs the vote without the command around it.

A failed cleanup is now a warning, and the vote alone decides the exit code. An error exit that says "unpublished" would be more visible, but most names have
no aliases, and a script would take their withdrawal for failed. With the warning, 240 of 240 runs passed.
