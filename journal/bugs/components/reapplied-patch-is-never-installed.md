# Reapplied patch is never installed

- **Found by** an independent model tester.
- **Symptom.** `fetch CHANNEL --preload --wait` exited 0 without a new version that applied a reverted patch again.
- **Cause.** Predecessors are hashes of indexes, and both publications of the patch had one index.
- **Fix.** A target that lists its own hash is a repetition, and the manifests' timestamps then decide. See [later-versions.md](../../later-versions.md).
- **Test.** `tests/e2e/cases/components/reapplied_patch_is_never_installed.py`.
