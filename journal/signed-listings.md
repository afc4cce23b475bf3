# Signed listings

**Problem.** A stolen router could omit names from `list`, even for a client that had the network's public key. Reading the lister showed a second
fault: it took each page from the path that answered first, so one stolen router among several honest ones was enough.

| Option, compared on paper | Verdict |
|---|---|
| Send the origins' logs and checkpoints to the client | Needs no new message. Reveals names under embargo, and a listing of one prefix costs the whole catalog |
| The origins answer with the records of the page | Each page crosses the backbone once per origin, and a read quorum of copies must fit one message |
| A signed hash tree over all visible names | Cacheable, but needs the console's clock to be fresh, like signed ranges in signed-denials.md |
| A digest of the page, without regard to `trust` | Survives routers with other keys, but lists names whose key the origins have removed |
| **A digest of the page as the origin would list it, signed for the client's nonce** | 32 bytes in the answer that already proves denials. The prover, its rate limit and the client's check are shared |
| **The union of the pages of all paths** | Needs no configuration. Does nothing for a client with one router |

The last two are built.

- A read quorum suffices, because each committed record is on one of its members. All of them must have the page's digest. After a concurrent
  publish they disagree; the router then replies at once without a proof, and the client repeats the request.
- The range is part of the signed query, so a router can neither end a listing early nor skip a page.
- An origin hashes at most 256 rows per query, whatever the range.
- A plain union would show a withdrawn name that a partitioned router still lists. Only the pages with the highest freshness are merged. A stolen
  router can claim that freshness, so without the key it still wins while no honest path reaches a read quorum.
- The union waits up to 2 s for the other paths. A dead address costs that once, not per page.
