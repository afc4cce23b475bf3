# A replaced origin that was only cut off voted again

Found by an independent model tester (history). Case: `isolated_replaced_origin_splits_history`.

## Symptom

One of three origins lost its network and was replaced. When it returned, it formed a majority with an origin that had missed a publish, and they replaced that publish.

## Cause

An origin checked whether it had been replaced only at its start. The other origin simply listed it as a member again.

## Fix

In the case, the lagging origin has restarted, and [deducts](snapshot-restore-undoes-publish.md) a store that its full member list lacks like a snapshot.
At first it deducted only its own store, and the case failed again when the witness made that one reliable. For one that kept running, an origin now remembers the
runs that it has dropped from its members. While it has a route to one of them, the origin reports a count that is higher by one, until it reaches as many origins as its count.

## Rejected options and wrong guesses

- The first version recognized the returned store in a read of the logs. That read waited 3 s for origins that had just stopped, and the vote in the unit test came first.
- Storing the higher count would make it permanent after a wrong guess: an origin cannot tell which of two unreachable members a new one replaces.

## Cost

None in the documented procedures.

## Tests

The case, and `MembershipTest.ReplacedOriginThatKeptRunningFormsNoMajorityWithALaggingOne`.
