# `--preload --wait` spent a budget twice

Case `preload_and_installation_each_spend_budget`, found by an independent model tester (clients and routers under faults).

**Symptom.** With `budget=3MB`, one command transferred 5.3 MB.

**Cause.** The command runs two fetches, and the second began with the whole budget.

**Fix.** The command subtracts the first fetch's bytes and their headers, also if that has failed. The deadline had the same gap after a failure.

An independent model tester (review of the fixes) found `budget_overcharge_fails_preloaded_installation`: the first fix charged IPv6 headers on IPv4,
so a budget that barely held the preload was exhausted. The estimate now follows the router's address.

**Cost.** The library reports no lost packets, so those of the preload do not count. The report still has only the installation's bytes, because
scripts read it as the download at the release.

**Tests.** All these cases.
