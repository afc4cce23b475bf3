# A second `recover-history` undid a later change

`RecoveryTest.LaterConcurrentCommandUndoesNoChangeThatFollowsTheEarlierOne`, found by an independent model tester (simulated). Two commands overlapped, and both planned from the restored records.
The earlier one started its epoch, and a `channel set` exited 0. The later one then stored the restored record in a higher epoch.

An origin now starts an epoch only for the command that has queried it last, and answers no query while an epoch starts. The earlier command thus exits 3, or the later one finds voting origins.
Refusing records on a voting origin would block the repeat of a command that has started its epoch on a minority. The origin keeps this in memory, so a restart of a majority between the two commands' steps is not covered.
