# An outdated router's build replaced the current preload

Case `repeated_preload_erases_current_build`, found by an independent model tester (review of the fixes).

**Symptom.** A repeated `--preload` or `--stage` erased the build of a republished name, because the nearer router had the withdrawn one. With only that router,
`commit` installed the withdrawn build.

**Cause.** A fetch starts with the first valid record, and the earlier fix compared sequence numbers only after a lookup.

**Fix.** A preload fails with exit 3 at an earlier record of the preloaded name, and an installation or `--stage` at one of the staged name. Like every error of
an output, that waits for the confirmation, so a newer record from another router restarts the fetch.

**Cost.** None, after [restored-origins-block-staged-console.md](restored-origins-block-staged-console.md).

**Tests.** The case.
