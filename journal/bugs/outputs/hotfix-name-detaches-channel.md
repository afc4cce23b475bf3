# A version name passed for a channel

Case `hotfix_name_detaches_channel`, found by an independent model tester (a review of the product rules).

**Symptom.** A channel that followed `1.1/release`, `1.2/release` and `1.2/hotfix-1.2.1` kept the files of 1.2.

**Cause.** The fix for `merged_record_deletes_game_by_version_name` introduced it. It took `1.2/release` for a channel of the hotfix, and
`1.1/release` for its sibling.

**Fix.** If the record has the requested channel, only a sibling of that channel counts.

**Cost.** None known.

**Tests.** The case. The tester saw it fail 3 of 3 times before the fix.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
