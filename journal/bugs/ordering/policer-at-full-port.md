# A policed console gets its turn too late

An independent model tester found it in release 0.5.0.

**Symptom.** It took 2.09 times its fair time.

**Cause.** It waited on its declared rate, which only long fetches had to show.

**Fix.** Every console waits only on the rate that it has shown. See [shown-rates.md](../../shown-rates.md).

**Test.** `policer-at-full-port`, `policed_console_finishes_late`, `ConsolesBehindPolicersAreLateByAtMostAQuarter`.
