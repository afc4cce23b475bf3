# The logs of dead stores voted on publisher keys

Found by an independent model tester (origins and operator). Case: `replaced_store_counts_twice_against_key`.

## Symptom

One of three origins lacked a key, and its disk was replaced. Every node then refused that key's names for 24 h, with exit 5.

## Cause

A node keeps the log of an unreachable origin for 24 h. `Catalog::is_key_trusted` counted the rejections of all logs, and took the highest origin count of any. The old
store and its replacement made 2 of 3.

## Fix

`VoterSet` takes the count from the reachable origins. A key is rejected if a majority of the reachable stores says so, or a majority of all stores after one rejection is
deducted for each store beyond the count. Once a full set of current origins is reachable, the other logs are retired: they neither vote nor appear as holders in `info`.

An origin also deleted a failed transfer's files because a dead log named another holder. That holder must now be reachable.

## Rejected options and wrong guesses

- Counting only reachable origins. A router that is then cut off would serve a removed key again.
- Retiring a log as soon as enough other stores are reachable. The route to a killed origin outlasts the start of its replacement, so an origin that was only down
  would have been retired in its place.
- Deleting retired logs. After the loss of a majority, routers return records from them.

## Cost

After a replacement that a node has not seen completed, a rejection by a majority can lapse at that node while those origins are unreachable.

## Tests

The case, and `VoterSetTest`.
