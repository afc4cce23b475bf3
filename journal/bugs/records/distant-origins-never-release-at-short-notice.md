# Distant origins never made a release at short notice

Case `distant_origins_never_release_at_short_notice`, found by an independent model tester (history). It has the cause, the fix and the tests of
[distant-origins-never-release-after-restart.md](distant-origins-never-release-after-restart.md).
