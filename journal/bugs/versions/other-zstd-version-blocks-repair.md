# Another libzstd cannot repair a version

Case: `other_zstd_version_blocks_repair`. It is open, and we reproduced it on real processes.

**Symptom.** One generation of a tree is damaged on every origin. A repeated publish with another libzstd exits 3. Its error advised to run it again, which fails in the same way.

**Cause.** The signed hash covers the compressed frames, so the repair must produce the same bytes. zstd guarantees that only within one version.

| Option | Result |
|---|---|
| Link one zstd statically | Rejected. It would pass the case, but the fault would return with the first security update of that copy |
| Hash the decoded bytes instead | Rejected. Routers would have to decompress in order to verify, and could not under embargo |
| Parity on each origin | Not built. It would repair small damage without any source, for about 1% of the store |
| Name the cause and two remedies | Built. The original libzstd repairs the name, and a new name without `--base` needs no old byte |

Another version can also give a frame of the same size with other bytes. Only the origins notice that, so the error then lacks the cause.
