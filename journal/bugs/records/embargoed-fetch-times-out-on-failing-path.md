# A fetch under embargo exited 3 on a failing path

Case: `embargoed_fetch_times_out_on_failing_path`. The journal had it as open, and an independent model tester (releases) reproduced it.

An unconfirmed embargo error waits 1.5 s for other routers, and each new session of the path restarted that delay until the timeout reported "no response".
The delay now keeps running once it has started. A router that connects later has less time to show the release. The case is the test.
