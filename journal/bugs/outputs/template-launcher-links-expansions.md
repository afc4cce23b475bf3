# Template launcher links expansions

Case `template_launcher_links_expansions`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** dlc/2 deletes the archives of dlc/1 if both only add archives to a template dlc/0,
their `--base`, whose unchanged launcher.exe is over a third of their bytes.

**Cause.** A common program and a third of the bytes sufficed for two trees with a common base.

**Fix.** That condition is gone. Branches with few common paths again keep old files unless their dropped paths connect them.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case.
