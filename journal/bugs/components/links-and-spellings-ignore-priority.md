# Links and spellings ignore priority

- **Found by** an independent model tester.
- **Symptom.** A link, or another spelling on exFAT, was displaced whatever its priority.
- **Cause.** Only regular files of equal spelling had a rank.
- **Fix.** One table decides each shared path. See [shared-paths.md](../../shared-paths.md).
- **Test.** `tests/e2e/cases/components/links_and_spellings_ignore_priority.py`. `ComponentModelTest` covers the kind.
