# Consoles on one line each count on all of it

An independent model tester found it in release 0.5.0.

**Symptom.** The last of four took 86 s instead of 57 s.

**Cause.** Each declared the whole line.

**Fix.** The model divides the line among the consoles of one address. See [shown-rates.md](../../shown-rates.md).

**Test.** `shared-line-at-full-port`, `ConsolesOnOneLineDoNotEachCountOnAllOfIt`.
