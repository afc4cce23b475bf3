# `--exclude` published names that are not ASCII

Found by an independent model tester.

**Symptom.** `--exclude 'notes-?.txt'` published `notes-é.txt` without a warning.

**Cause.** `fnmatch` ran in the C locale, where `?` and `[...]` match one byte. A name in another normalization form than its pattern did not match either.

**Fix.** `matches_glob` compares code points in NFC. Character classes are refused, because they would be ASCII only. In the same function, a failed `lstat` no longer
makes a directory miss a pattern that ends with a slash.

**Rejected.** `fnmatch` under `uselocale` with C.UTF-8. With glibc 2.36 it also matches bytes, so `[ÄÖ]*` excluded `Üx`, and `[а-я]` did not match `ж`.

**Tests.** `GlobTest`, which also compares 50,000 ASCII patterns with `fnmatch`, and `exclude_misses_non_ascii_name`.
