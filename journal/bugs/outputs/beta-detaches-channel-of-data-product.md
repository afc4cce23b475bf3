# A product without a program lost its channel

Case `beta_detaches_channel_of_data_product`, found by an independent model tester (review of the fixes).

**Symptom.** After stable, beta and stable, a product without a program kept its dropped files. A regression.

**Cause.** Any two trees without a common program counted as placeholders, which pass on no confirmed channel.

**Fix.** One with more than three files and a `--base` does not. See [product-identity.md](../../product-identity.md).

**Cost.** None.

**Tests.** The case.
