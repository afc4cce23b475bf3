# A visit to another channel detached the channel of an earlier release

Case `beta_detaches_channel_of_earlier_release`, found by a model developer who ran the product cases with 968c958 as the first installer.

**Symptom.** 968c958 has installed `release/1.0` by `stable`. After a fetch of `beta/1.1` by `testing`, the update of `stable` to `release/2.0` keeps the dropped files.

**Cause.** The record had two series of names, and only those of the beta were confirmed, so it looked like two merged products.

**Fix.** The `bases` record of `beta/1.1` names the installed version, which confirms `release/1.0`. See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** A lookup and a request. A beta without `--base` still confirms nothing.

**Tests.** The case.
