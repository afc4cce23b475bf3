# A listing with an unconfirmed page counted as confirmed

Case: `listing_hides_unconfirmed_page`. Found by an independent model tester (history).

`list` showed a withdrawn name without a warning if a partition ended after its first page, because the client kept one flag that any confirmed page set. The studio's commands relied on the same flag.
A listing is now confirmed only if every page is. This costs nothing, and the case is the test.
