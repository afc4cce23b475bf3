# The paths of earlier versions prevented a publish

Found by an independent model tester, with real processes.

**Symptom.** A version of one file exited 2, because its last bases had over 2,000,000 other paths together.

**Cause.** The table of retired paths has the limit of any table, and the packer refused to exceed it.

**Fix.** It drops the paths of the oldest versions until the table fits.

**Tests.** The case `retired_paths_block_publish`.
