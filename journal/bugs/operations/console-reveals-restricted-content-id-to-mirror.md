# A console sent a restricted content ID to a mirror

Found by an independent model tester. Test: the case `console_reveals_restricted_content_id_to_mirror`.

**Symptom.** A router supplied the record but no data, and the mirror lacked the name. The console then requested `content/CONTENT_ID/...` in plain.

**Cause.** The console took a content for public unless the mirror's own record had a secret.

**Fix.** Its trust file decides. It requests the objects of a restricted version only with their keys, and the path of a key file reveals nothing.
