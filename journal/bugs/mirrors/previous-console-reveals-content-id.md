# A console of 0.5.0 sent a restricted content ID to a migrated mirror

Found by an independent model tester. Test: the case `previous_console_cannot_read_migrated_mirror`.

**Symptom.** The console requested `content/` with the plain content ID, and then failed.

**Cause.** It decrypted the copy of the record for its token, and took a record without `content_secret` for that of a public content.

**Fix.** That copy starts with the byte 2, which 0.5.0 rejects as an unknown version. The byte is inside the authenticated frame, so a mirror cannot remove it.

**The case has changed.** It also required the fetch to succeed. That needs `content_secret`, which [decrypts all titles](../../restricted-mirror-keys.md), so the failure is an upgrade step.
