# Limits that were reviewed as possible bugs

An independent model tester (review of the journal) listed these limits of the manual. Each was checked for a fix. None was built, for the reason in its row.

| Limit | Why it stays |
|---|---|
| A client without a read quorum can install a withdrawn or superseded version | It cannot tell a partition with a later change from one without. Refusing in both breaks the promise that one holder, or a cache, is enough. The result has `confirmed_by_origins: false` |
| `recover` exits 7 if another program has destroyed both a staged file and the old file | Neither version's bytes are on the disk, so no offline step can produce one. A further copy would only move the limit to three files. A fetch repairs the output |
| Durability needs `fsync`, separate disks and shared locks | A program cannot observe whether a device lies about a flush, or whether two volumes share a disk |
| A stolen router can attract and drop requests until it is revoked | A router that forwards honestly can also drop, so signed distances would reduce what it attracts, but not end it. Clients fail over, and verify all data |
| A client that reports lost packets as received evades the delivery limit | It looks like a client with a fast link, which may use the same rate. `--egress-limit` bounds it to one share. Detection needs skipped sequence numbers, which released clients count as loss ([details](sender-limits.md)) |
| An origin's store has the release keys | Origins release at a scheduled time, after any restart and without an operator, so they must be able to read the keys |
| The admin port has no authentication, and an observer on the path can end a session | The port changes nothing and serves no content. An observer on the path can also drop the packets. Authentication for the port would be a new feature |

The first three and the sixth follow from what the program can know. The others could be narrowed by new mechanisms, but break no promise.
