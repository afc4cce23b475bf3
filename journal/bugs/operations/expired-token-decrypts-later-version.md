# An expired token decrypted later versions on a mirror

Found by an independent model tester. Tests: the case `expired_token_decrypts_later_version`, `MirrorFormatTest.TokenDecryptsOnlyRecordsFromBeforeTheEndOfItsLastDay`, and the two
tests of expired tokens in `MirrorSetTest`.

**Symptom.** A console with an expired token and a clock that was set back installed a version that was published after the expiry.

**Cause.** The key in a token did not depend on the time.

**Fix.** [Keys for each day](../../restricted-mirror-keys.md). The leak remains until the end of the expiry's day, and for tokens that 0.5.0 has issued.

**The case has changed.** Its token had expired 1 s before the publish, and is now one of the previous day. It also requires exit code 8.
