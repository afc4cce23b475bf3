# A full disk made `mirror` delete a live version

Found by an independent model tester.

**Symptom.** If a live version lacked one object while another version did not fit, the run deleted its intact objects. It was a regression of [discarding unused contents](one-error-blocks-other-names.md).

**Cause.** Only a complete version counted as in use.

**Fix.** A version with a record on the mirror counts too.

**Tests.** `full_disk_deletes_live_version_from_mirror`.
