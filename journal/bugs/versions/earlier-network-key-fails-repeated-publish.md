# An earlier network key in a trust file failed a repeated publish

An independent model tester (operator) reported it as a lead. The case is `earlier_network_key_fails_repeated_publish`.

`publish --base UNPUBLISHED --trust old.pub` waited for its timeout and exited 3, instead of signing the version again. The `publisher.pub` of an old key names the network key of its time, and the fetch of the base accepted
"not found" only with a proof by that network.

Wherever a default network key applies, the publisher now also accepts that of its own identity, which it trusts for every vote. The fix has no cost.

Test: the case.
