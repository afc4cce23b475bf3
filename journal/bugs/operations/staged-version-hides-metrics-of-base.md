# An alias hid the metrics of its content

Case `staged_version_hides_metrics_of_base`, found by an independent model tester (operator's tools).

**Symptom.** Staging 1.10 with the base 1.9 removed all metrics of 1.9.

**Cause.** The monitor took the first manifest of the content, by name, and skipped it if that was an alias.

**Fix.** It looks for the first that is no alias.

**Cost.** None.

**Tests.** The case.
