# A content was lost although every generation was intact somewhere

Found by an independent model tester (operator). Case: `damaged_hash_pages_lose_intact_generations`.

## Symptom

On each of two holders, one generation and its hash were damaged, different ones. Every fetch exited 3 for good. [local-repair.md](../../local-repair.md) had recorded this limit.

## Cause

Neither holder could rebuild the page, and nodes exchanged only verified pages. Without the page, neither could serve any generation under it.

## Fix

A holder keeps the stored and the recomputed slots of a page that it has failed to rebuild, and asks the other origins for theirs once per second. The existing search
combines them: first the versions of each depth, then all. Only a page that matches its parent is written, so a wrong answer costs only the search.

## Rejected options and wrong guesses

Computing the slots on request would let any neighbor make an origin hash a whole content. A holder that needs to answer has already computed them for its own repair.

## Cost

A new request type on the routing channel. Nodes of earlier releases drop it as invalid, so they neither answer nor relay it. The search still has its limit of 32,768 combinations or one contiguous run.

## Tests

The case, and `RepairTest.HoldersWithoutPagesAndWithDifferentDamagedGenerationsRepairEachOther`.
