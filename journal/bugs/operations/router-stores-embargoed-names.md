# A router stores the names under embargo

Case: `router_stores_embargoed_names`. It is open, and we reproduced it on real processes.

**Cause.** Every router replicates the whole catalog, and its disk cache keeps the records. [hidden-names.md](../../hidden-names.md) has the design of a fix.
