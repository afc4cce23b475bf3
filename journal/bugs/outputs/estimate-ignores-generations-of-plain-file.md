# The estimate of a plain file ignored reusable generations

Case `estimate_ignores_generations_of_plain_file`, a lead of an independent model tester (updates).

**Symptom.** `--estimate` showed 5,000,000 bytes for a fetch that downloads one generation, or nothing after a preload.

**Cause.** It compared only the hash of the whole file.

**Fix.** It compares each generation with the hash pages, as the fetch does, and subtracts the preload.

**Cost.** The estimate over an existing file downloads the hash pages, 32 bytes for each 256 KiB.

**Tests.** The case.
