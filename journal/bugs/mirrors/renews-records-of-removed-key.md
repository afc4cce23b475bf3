# `mirror` renewed the names of a removed key

Found by an independent model tester.

**Symptom.** After all origins had removed a stolen key, each run renewed its names.

**Cause.** A publisher's listing has untrusted names too, and the run checked only its own `--trust`.

**Fix.** The run also lists as a console, and omits with a warning what a majority of the origins omits.

**Tests.** `mirror_renews_records_of_removed_key`.
