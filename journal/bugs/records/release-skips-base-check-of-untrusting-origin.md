# `release` missed a base under embargo during a key rotation

Case: `release_skips_base_check_of_untrusting_origin`. Found by an independent model tester (history).

The origin that answered first did not trust the new key yet, and left its names out of a confirmed listing. `release` saw no dependency, and revealed the base.
A publisher's listing now has the names of every key; see [aliases-of-removed-key-are-never-deleted.md](../versions/aliases-of-removed-key-are-never-deleted.md). The case is the test.
