# A verified fetch never committed in a partitioned region

An independent model tester (routers) found `unreachable_referrals_block_complete_fetch`. Consoles verified every byte from a warm router, and exited 3
after 60 s.

## Cause

A fetch whose record the origins cannot confirm waits 2 s for each face that is still connecting. It also counts as stalled, and so opened
another referred router every 0.4 s. Some face was always younger than 2 s. `list`, `info` and the report of a withdrawn name use the same wait.

## Fix

A wait covers only the faces that are opened within 1 s of its start. It therefore ends after 3 s for faces without a session, and after 9 s in any case.
The probe of all routers before a commit starts a second wait, which includes the faces that the first has left out. The fetches of the case take
2.4 to 2.7 s.

The 1.5 s before an unconfirmed embargo is reported no longer restart with each new face.

## Cost

A router that is first opened more than 1 s into the second wait cannot show a newer record before the commit.

## Test

`RouterNetworkTest.NewFacesDoNotProlongTheWaitForAConfirmation`.
