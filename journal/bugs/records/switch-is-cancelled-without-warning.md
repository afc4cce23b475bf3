# A hotfix cancelled a switch without a warning

Case: `switch_is_cancelled_without_warning`. Found by an independent model tester (releases).

A `channel set` asks the origins that it names for a scheduled switch, and those could all lack it. Every origin now has a copy; see
[replaced-origins-lose-scheduled-switch.md](replaced-origins-lose-scheduled-switch.md), also for the cost. The case is the test.
