# A dry run ignored that its name was published

Found by an independent model tester, with real processes.

**Symptom.** It listed deletions that the repeated publish did not cause, and exited 0 where the publish exited 7.

**Cause.** The preview had its own control flow, without the conflict and the reuse of a published tree.

**Fix.** Both run `publish_source`, and differ only in its last step. A dry run therefore always asks the origins.

**Tests.** The case `dry_run_previews_ignored_adoption`.
