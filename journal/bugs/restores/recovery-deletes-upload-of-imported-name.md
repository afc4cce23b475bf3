# The recovery deletes the upload that an imported name needs

Found by an independent model tester. Test: the case `recovery_deletes_upload_of_imported_name`.

**Symptom.** The name exited 3.

**Cause.** The ordering knew only stored manifests, and a tombstone also removes the uploads of its name.

**Fix.** As for [swapped names](recovery-deletes-content-of-swapped-names.md).
