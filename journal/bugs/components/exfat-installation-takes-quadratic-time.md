# Exfat installation takes quadratic time

- **Found by** an independent model tester.
- **Symptom.** On exFAT, 2,000 files installed in 4 s, and 16,000 in 80 to 100 s.
- **Cause.** All staged files were in one directory, and all backups in another. exFAT searches a directory linearly.
- **Fix.** A commit of over 1,000 entries on a volume with a format of Windows spreads both over 64 subdirectories, and its log has a flag. The driver needs 0.8 ms per file for 2,000 files, and 1.2 ms for 16,000, which install in 35 s on a loaded machine.
- **Cost.** Up to 128 clusters during such a commit, which the space check omits. Release 0.5.0 cannot read that log, so after a downgrade a fetch must replace a staged or interrupted version.
- **Test.** `tests/e2e/cases/components/exfat_installation_takes_quadratic_time.py` and `RecoveryTest.LargeCommitOnALinearFileSystemIsShardedAndRecovers`. `RandomUpdateTest` also passed once with two shards in every commit, and without files at the shards' own names.
