# An integer with a leading zero was octal

Found by an independent model tester, with real processes.

**Symptom.** `--priority 010` signed priority 8, `09` was refused, and an empty value was ignored.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Every integer option of both programs has `make_decimal_transform`.

**Tests.** `DecimalOptionTest`, and the case `padded_priority_is_octal`.
