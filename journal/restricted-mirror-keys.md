# The keys of restricted names on a mirror

## Problem

An independent model tester decrypted two things that a router refuses, with only the manual's formulas:

- Every record had one `content_secret` for the whole restriction, so a token for one title decrypted any other whose manifest it could learn.
- A token's key was permanent, so an expired token decrypted all later versions.

A mirror is static, and does not know which prefixes or lifetimes the tokens have. Routers and consoles of 0.5.0 must accept new tokens, which leaves the 32 sealed bytes for any new key.
Tokens of 0.5.0 must keep working.

## Which contents a token decrypts

| Option | Result |
|---|---|
| A secret for each parent directory | Rejected. `/paid/starfall` and `/paid/moonfall` would share it |
| Each record lists the keys of its version and aliases | The first plan. But an update also reads the deltas of ancestors, which have no name in a tree, so chains would have been lost. A demo with the full game as its base would also have revealed all of the game |
| A copy of the aliased generations for each version | Rejected. Each version would be stored in full |
| **A key file for each content and prefix, with subtrees of a key tree** | Chosen. It is the routers' rule: a token gets the generations that any version under its prefix publishes. A base is still stored once |

The secret of all key trees derives from the issuer's private key, so not even a token for the whole restriction has it.

## Which records a token decrypts

| Option | Result |
|---|---|
| One key for the name and one for the time | Rejected. A current token of any title would renew all expired ones |
| A hash chain or tree over time, for each prefix | It allows a period of seconds. But a tree needs about 25 keys in a token, and a chain costs tens of milliseconds for each token (estimated) |
| Hourly keys | A record must cover its lifetime and that of any token, which is 8,800 frames or more |
| **Daily keys, and a frame for each day** | Chosen. 369 frames, or 11 kB, with the default lifetime |

A token has the key of its expiry's day, and a permanent one, which names the files. Both have 112 bits. Four marker bytes distinguish them from a key of 0.5.0, of which one in 2^32 is misread.
Another label for the sealed frame would be exact, but a console of 0.5.0 would then exit 8 whenever its routers stall beside a mirror.

Key files do not depend on the day, because they need the hashes from a record. Whoever learns those hashes from another player could learn the keys as well.

A fetch without a router never learned of its token's expiry. It now renews the token once a mirror refuses it.

## What remains

- An expired token reads the records that are written until the end of its day, in UTC.
- The key in a token of 0.5.0 does not depend on its expiry, so no mirror can tell a valid one from an expired one. Only a rotation of the issuer key ends them.
- Consoles of 0.5.0 need `content_secret`, so they lose the mirror for restricted names.

## Cost

The migration copies all restricted contents again, and [keeps each old copy until then](bugs/mirrors/migration-deletes-restricted-content.md). A console makes one more request for each content.

Real processes with 200 restricted files of 1 kB, at a depth of two components, on 4 busy cores. CPU time of `mirror`, in 3 alternating runs:

| Run | 0.5.0 | Now |
|---|---|---|
| First | 1.4 to 1.5 s | 3.7 to 4.5 s |
| Without a change | 0.26 to 0.31 s | 0.27 to 0.33 s |
| Renewal of all records | 0.6 to 0.7 s | 1.3 to 1.7 s |
| Files in `names/` | 200, with 0.14 MB | 1,600, with 2.6 MB |
