# Consoles behind a thin link lower the others' share

An independent model tester found it in release 0.5.0.

**Symptom.** A console with its own link took 29 s instead of 18 s.

**Cause.** The model gave each limited console a full share.

**Fix.** It uses their measured limits. See [shown-rates.md](../../shown-rates.md).

**Test.** `understated-fair-share`.
