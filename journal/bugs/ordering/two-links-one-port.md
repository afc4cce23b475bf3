# Two links get the deadline of one share

An independent model tester found it in release 0.5.0.

**Symptom.** Such a console took 50 s instead of 32 s.

**Cause.** The model gave a console at most one share.

**Fix.** Each link at the port counts as a share. See [shown-rates.md](../../shown-rates.md).

**Test.** `two-links-one-port`, `EachLinkOfAFetchGetsAShare`.
