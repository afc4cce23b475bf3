# Signed denials

**Problem.** Honest routers verify the origins' answers, but a client believed its own router. One stolen edge router could tell its
consoles that the patch does not exist, and a launcher does not retry after that error. Reading the client showed two more faults: it did not ask its
alternate routers or backup paths first, and a denial during a fetch deleted the partial download.

## No default can close it

A released client has only publisher keys, and must exit 4 on a network where its publisher has never signed anything. A router can imitate
such a network exactly. Whatever the chain of signatures, a client must therefore be told to require one.

| Option, compared on paper | Verdict |
|---|---|
| Exit 3 for every denial without a tombstone | Breaks exit code 4 for each mistyped name |
| The publisher endorses the network's root at each publish | A router withholds the endorsement. It still needs a switch on the client, and a new stored record |
| Remember the root from an earlier fetch | A key rotation looks like an attack, and the first fetch is unprotected |
| `keygen` puts the root into `publisher.pub` | Changes the exit code for anyone who combines the files of two `keygen` runs |
| Signed ranges of absent names, as in DNSSEC | Needs no query, but needs the console's clock. Without one, a denial from before the launch is valid after it |
| **Ask all other known routers first** | Needs no configuration. Does nothing for a client with one router |
| **The root's public key in `--trust`, and answers signed for the client's nonce** | No new option or API field, no clock, and no change to origins |

The last two are built. An unsigned denial also no longer deletes anything.

## Details

- The proof consists of the credentials and answers that routers already verify. Three of four origins take under 3,000 bytes.
- The client's nonce is the query ID. With all 64 bits free, a client could have made an honest router fetch the answers to its own next
  queries, and a stolen parent could have replayed them. The highest bit separates the two ranges.
- The root's public key had been the MAC key that keeps strangers from the TLS parser. That key is now the hash of the root certificate, whose
  signature cannot be derived from the public key.
- A tombstone is signed, but not fresh: the name may be published again. It therefore needs the proof too. So do both names of a channel.
- 50 proofs per second and router at most double the origins' worst-case query load. A hash tree over the nonces would lift the limit, and
  was not built: 267 consoles that ask at the same moment are all answered within 5 s (calculated).

## Left open

- Clients learn no revocations, so a stolen origin can sign denials until the network key is rotated.
