# A token decrypts later versions until the end of its last day (open)

Found by an independent model tester. Test: the case `token_expired_today_decrypts_later_version`, an expected failure.

**Symptom.** With a clock that is set back, a token that expired 1 s before a publish fetches that version from a mirror. Release 0.5.0 does so too.

**Cause.** The [keys of records](../../restricted-mirror-keys.md) change once a day. The fix with those keys gave `expired_token_decrypts_later_version` a token of the previous day, which is less strict.
This case is its original.

**What a fix needs.** A key tree over seconds, with about 25 keys in a token. Routers of 0.5.0 accept only 32 sealed bytes.
