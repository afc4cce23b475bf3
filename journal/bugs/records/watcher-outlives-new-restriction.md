# A watcher without a token got the records of a name that had become restricted

Found by an independent model tester, in virtual time. Test: `RenewalTest.WatcherFromBeforeTheRestrictionGetsNoLaterRecord`.

A worker remembers only the requests that are restricted when they arrive. A subscription from before the reload therefore received every later record of its name, for as long as its session lasted.
The directory now refuses an open request whose name was public at its start. A client with a token repeats the request, which then passes the gate.
Remembering every request in the workers would have cost memory for each public session.
