# A killed publish failed every `mirror` run

Found by an independent model tester.

**Symptom.** Each run waited for `--timeout`, and exited 3.

**Cause.** The listing had the unfinished vote on a rollback delta, whose content no origin serves.

**Fix.** Rows without a committed signature are dropped before the selection.

**Tests.** `interrupted_publish_fails_every_mirror_run`, and `test_mirror_serves_what_a_router_resolves_after_killed_commands`.
