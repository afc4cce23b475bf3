# An idle connection crashed the launcher when its token expired

Found by an independent model tester. Test: `TokenRenewerTest.CredentialsStartNoRenewalAfterTheirFetch`.

A `Client` keeps the connection of a successful fetch for 30 s, with that fetch's credentials and its subscription. If the token expired in that time and the name then changed, the server reported the expiry.
The connection then called the renewal handler of the destroyed fetch. With a token of 3 s and an unpublish after 4 s, the process ended with SIGSEGV.

The fetch now removes its handler before the connection becomes idle. The test omits the origins, because a token that is valid for one fetch and expires soon after it depends on wall time.

The same review had two smaller finds:

- A `get_token` that threw anything but a `std::exception` aborted the process. It is now a failed renewal (`RefusalNamesTheFailureOfTheLoginService`).
- A fetch whose `get_token` fails succeeds on the idle connection of an entitled fetch, until that token expires. That was [fixed later](client-serves-fetch-without-token.md).
