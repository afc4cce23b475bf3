# Wine can fail to start

A fault of the tests' setup. It is no fault of the client, and has no case.

**Symptom.** In one CI run, one of the pytest workers could not initialize its Wine prefix, so four Windows tests ended with an error. The other
workers passed theirs. The fixture discarded Wine's output, and the log did not show whether `wineserver` or `wineboot` had failed.

**Attempts to repeat it.** 127 initializations passed, 100 of them four at a time on three loaded cores. Of 15,050 starts of `hostname.exe`, one failed
with "failed to map the shared user data".

**Probable cause.** Debian's Wine 8.0 has no preloader. The kernel places the heap of `wine64` at random in the gigabyte above 0x7d000000, and Wine needs
the page at 0x7ffe0000. An initialization starts many processes. That this caused the failure in CI is not proven.

**Fix.** `WinePrefix` runs Wine with `setarch --addr-no-randomize`, with which 15,000 of 15,000 starts passed. Because the cause is not certain, it also
repeats a failed initialization twice, in a new prefix, and reports Wine's output. No test, and no program of the project, is repeated.
