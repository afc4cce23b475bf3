# A publish reported its scan as `reading the base`

Test: `PublishPhaseTest`, stage `Scanning`. It failed in 1 of 16 runs under TSan on overloaded cores.

**Cause.** `scanning` was only the first label of a publish. The directory is listed after the bases are read, under their label. The test passed because it held a read of the base
until the first report, and failed when the fetch of the base changed the label first.

**Fix.** The listing sets its own label. The test is unchanged.
