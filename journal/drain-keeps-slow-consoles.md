# A slow console stayed on a draining router

Case: `drain_keeps_slow_consoles`. It is open. A model found it while it wrote `test_release_night.py`, whose fleet upgrade stopped in 1 of 3 runs with consoles at 400 kbit/s.

`drain` exited 3 after 60 s, and claimed that the consoles had no other router. Of 12 single consoles that fetched a tree at that rate, over UDP or TCP, 4 stayed for
more than 45 s, and took under a tenth of their slices from the healthy router. With a plain file, all 12 left within 21 s. `968c958` failed in both runs over TCP at 400 and 800 kbit/s.

**Suspected cause.** It was read, not traced. `EndpointSelector` cancels a handover after a round without a slice of the replacement, and closes an endpoint below 10 slices per second.
Both also apply while the other endpoint is draining, and the whole console takes only about 38 slices per second.

**Test.** The case is expected to fail. `test_release_night.py` uses consoles at 2 Mbit/s.
