# A token for one title decrypted the others on a mirror

Found by an independent model tester. Tests: the case `title_token_decrypts_other_title`, `GenerationKeysTest` and `test_restricted_mirrors.py`.

**Symptom.** The manual's formulas gave the bytes of `/paid/other/1.0` to a token for `/paid/owned`, once a router without the restriction had revealed the manifest.

**Cause.** Each record had the secret of the whole restriction, and only the hashes of a content protected it.

**Fix.** [Key files for each prefix](../../restricted-mirror-keys.md). The next run of `mirror` replaces all restricted objects.

**The case was replaced.** It passed as soon as routers withheld the manifest, although the leak remained, and it reads the format. It now gives the attacker all manifests,
adds a title that is the base of the owned one, and first proves its formulas with a token for the whole restriction.
