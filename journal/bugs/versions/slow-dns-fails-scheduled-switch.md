# A slow DNS lookup failed a scheduled switch

An independent model tester (versions) found it. The case is `slow_dns_fails_scheduled_switch`.

`channel set --at-release` exited 2 if only one origin resolved within 1.5 s. The fix in [publisher-keeps-failed-lookup.md](../libraries/publisher-keeps-failed-lookup.md) had introduced this: it stopped waiting
once one address responded, but a scheduled switch needs two origins. So does the chain repair of `unpublish`.

Both now wait until two addresses respond, in the commands and in the library. They still go on with one if the other lookups fail, because an `unpublish`, or a switch to a public name, needs no more.
The cost is that they wait for a silent DNS server, up to `--timeout`, while only one address responds.

The case is the test. It covers neither `unpublish` nor the library.
