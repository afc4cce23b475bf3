# A new token cannot read a mirror of 0.5.0

Found by an independent model tester. It is not fixed, and has no test, because the refusal is intended.

**Symptom.** If the login service is upgraded before `mirror`, consoles find no record of a restricted name on the mirror (exit code 3).

**Cause.** The key of 0.5.0 names and encrypts those records, and a [new token](../../restricted-mirror-keys.md) has other keys.

**Why a fix would leak.** The token would need the key of 0.5.0. That key never expires, and a migrated mirror still writes each record for it, so expired tokens would decrypt later versions again.
On the old mirror it also reveals `content_secret`, which decrypts other titles.

docs/mirrors.md now has the upgrade order: consoles, `mirror`, and then the login service.
