# Small template files link expansions

Case `small_template_files_link_expansions`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** dlc-2 deletes the archives of dlc-1 if both only add archives to a template dlc-0,
their `--base`, whose 8 small files are most of their paths but under 1% of their bytes.

**Cause.** Most paths sufficed for two trees with a common base, whatever their bytes.

**Fix.** They need half of the bytes too.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
