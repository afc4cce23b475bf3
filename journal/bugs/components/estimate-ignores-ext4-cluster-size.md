# Estimate ignores ext4 cluster size

- **Found by** an independent model tester.
- **Symptom.** With `bigalloc`, the estimate was 8.5 MB for 132 MB.
- **Cause.** `statfs` reports the block size, not the cluster size.
- **Fix.** On ext4, a directory that occupies much more than its size gives the unit. The estimate is 131.5 MB.
- **Test.** `tests/e2e/cases/components/estimate_ignores_ext4_cluster_size.py`.
