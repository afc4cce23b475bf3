# `unpublish` of a new channel exited 4, but cancelled its switch

Case: `unpublish_of_scheduled_channel_exits_not_found`. Found by an independent model tester (history).

A channel whose first `channel set` has `--at-release` has no pointer yet, so it looked like an unknown name. An origin now reports the switch in its grants. `unpublish` of any channel warns of the switch that it
cancels, and exits 0. That costs a query of the history if there is a switch. The case is the test.
