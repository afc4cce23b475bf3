# `--allow-missing-origins` waits for a named origin

Found by an independent model tester. Test: the case `missing_origin_option_waits_for_named_origin`.

**Symptom.** It exited 3 and advised a repeat.

**Cause.** Every `--origin` must confirm.

**Fix.** The error says which options to omit. The command does not drop a silent origin by itself, because a slow one can have the latest backup.
