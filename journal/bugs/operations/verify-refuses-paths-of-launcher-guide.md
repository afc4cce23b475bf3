# Queries refused the paths of a fetch

Found by an independent model tester, with real processes.

**Symptom.** With the hotspot path of the launcher guide, `verify` exited 2.

**Cause.** `verify`, `info` and `list` parsed `--via` as an address.

**Fix.** They accept a path, and use the addresses of its routers. Its other settings do not apply.

**Tests.** The case `verify_refuses_paths_of_launcher_guide`.
