# The marker of a plain file showed a successor under embargo

An independent model tester (operator) found it. The case is `marker_reveals_embargoed_successor`.

`info BASE/.rankcast/CONTENT_ID/successors` told anyone that a plain file had a successor, and when that was published. The marker spared consoles the hashing of their output: without it, they looked for no rollback delta to a plain file.

| Option | Result |
|---|---|
| Publish the marker in `release` | A scheduled release has no running publisher, so `release --at` would still show it early |
| Only omit it under embargo | Each rollback of such a version would download the whole file |
| Publish it with every plain file | The same hashing as below, and one more upload in each publish |
| Hash only an output of another size | It would miss each version that is edited in place |
| **Omit it under embargo, and always hash the output** | Only a console with the successor can derive a name |

The cost is one more read of an existing output of at least 2 MiB in each fetch of a plain file of that size. A repeated fetch of 300 MB took 0.55 to 0.60 s instead of 0.31 to 0.33 s, in four alternating runs on real
processes with a warm page cache. Consoles of release `968c958` still need the marker, so a public successor adds it. They roll back from a successor that was published under embargo with the whole file.

A tester then fetched 3 MB over an unrelated file of 4 GiB, which took 4 to 14 s and missed a deadline of 2 s. An output of more than 32 times the size is now replaced without a search.

Tests: the case, `test_plain_file_replaces_a_far_larger_output_without_reading_it` and `test_rollback_to_a_plain_file_from_a_version_that_was_under_embargo_needs_only_a_delta`.
