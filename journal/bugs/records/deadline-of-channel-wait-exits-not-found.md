# `channel wait --deadline` exited 4

Case: `deadline_of_channel_wait_exits_not_found`. Found by an independent model tester (history).

While the channel's target was withdrawn, the deadline reported the last answer of the router, "not found", although the command waits past that. A wait now ends with exit 3. The case is the test.
