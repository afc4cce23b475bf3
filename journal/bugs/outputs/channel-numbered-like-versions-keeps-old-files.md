# A channel that is numbered like its versions kept their files

Case `channel_numbered_like_versions_keeps_old_files`, found by a model developer reading the product rules.

**Symptom.** Updates by `1/linux` kept the files of `14/linux` and `15/linux`.

**Cause.** The record looked like one with the channels of several products.

**Fix.** A confirmed channel is always proof; see [product-identity.md](../../product-identity.md), also for the cost.

**Tests.** The case, which failed before the fix.
