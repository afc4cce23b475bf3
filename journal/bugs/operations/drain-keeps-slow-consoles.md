# A slow console stayed on a draining router

Case: `drain_keeps_slow_consoles`. A model found it while it wrote `test_release_night.py`, whose fleet upgrade stopped in 1 of 3 runs with consoles at 400 kbit/s.

`drain` exited 3 after 60 s, and claimed that the consoles had no other router. Of 12 single consoles that fetched a tree at that rate, over UDP or TCP, 4 stayed for
more than 45 s, and took under a tenth of their slices from the healthy router. With a plain file, all 12 left within 21 s. `968c958` failed in both runs over TCP at 400 and 800 kbit/s.

**Cause.** At 38 slices per second, one generation keeps the draining router busy for 6 s, so its replacement can idle for whole rounds. `EndpointSelector` then cancelled the
handover, or closed the replacement as congested and delayed its retry. We read this, and confirmed it only by the fix.

**Fix.** An idle replacement of a draining router stays open, and takes over when the handover times out. It must have delivered and be up, without a Nack, a quarantine or a loss of all Data.

**Cost.** If the replacement fails silently at that moment, the path stalls for 0.4 s and fails over again.

**Test.** The case. `test_release_night.py` uses consoles at 2 Mbit/s.
