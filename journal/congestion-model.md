# A controller on a published model

**Question.** The controller has 2,800 lines and about 150 constants, many of them fitted in the simulator. Would a much simpler one, on a published model, do as well?

`bench/congestion/bbr_controller.hpp` is BBR version 3 at the receiver, in 228 lines with 15 named constants. It subtracts the random loss that its slow phases show, and a coupled face probes in proportion to its rate.
`ExperimentHooks::make_controller` selects it, and `congestion_benchmark` runs it. It follows the draft's phases from their description, and is untuned. Copa was not built: it needs the same base delay and mode switch that
make the present controller complex.

Simulated endless flows, 12 seeded links per class: 5 to 120 Mbit/s, 5 to 200 ms, buffers of 5 ms to 1 s. The BBR columns differ in the most loss that they accept as random.

| Class | Figure | Present | BBRv3, 0% | 10% | 35% |
|---|---|---|---|---|---|
| Alone, 0 to 4% loss | Worst utilization | 1.00 | 0.06 | 0.93 | 0.93 |
| | Median and worst p95 queue, ms | 8, 16 | 18, 107 | 29, 107 | 29, 107 |
| Alone, 15 to 30% loss | Worst utilization | 0.90 | 0.01 | 0.02 | 0.85 |
| Alone, policer | Worst utilization; drops | 1.00; 1.4% | 0.07; 1.5% | 0.76; 5.1% | 0.52; 10% |
| Cellular | Median utilization; p95 queue, ms | 0.83; 231 | 0.18; 1 | 0.95; 419 | 0.97; 436 |
| Beside 1 to 8 BBR flows | Lowest share; links above 2 | 0.75; 7 | 0.04; 4 | 0.28; 7 | 0.73; 7 |
| Beside 1 to 8 CUBIC flows | Lowest share; links above 2 | 0.70; 3 | 0.58; 7 | 1.19; 7 | 1.19; 8 |
| 4 to 40 faces, FIFO | Slowest face over the mean; drops | 0.96; 0% | 0.62; 3.6% | 0.54; 15% | 0.25; 35% |
| The same, policer | | 0.90; 3.2% | 0.48; 4.6% | 0.37; 15% | 0.22; 33% |
| The same, 15 to 30% loss | | 0.93; 0% | 0.58; 0% | 0.58; 4.3% | 0.19; 22% |

**Result so far.** The present controller stays. BBR alone on a link is nearly as fast, and better on cellular links, but it misses the goal of 25 ms for a game's packets. In a crowd it fails: one flow's slow phase does not
end the overload of the others, so it learns their congestion as random loss. Whatever it accepts as random, the crowd then drops. The synchronized pause is what separates the two, and much of the
present complexity follows from it.

**Not measured.** Whole fetches, kernel links, coupled faces, and ordered service. Ordering removes the crowd from a router's port, but not from shared access links. The next experiment is BBR whose slow phase
is the senders' common pause, which needs no new wire format.

## Background mode

A face in the background ignores competitors and groups. It has no target delay beyond the noise. That left it a median of 0.43 shares beside other consoles, and up to 2.3 beside CUBIC. Lowering its rate by 40% per second while a shared link has a queue gave
0.03 beside consoles, 0.07 beside BBR and 0.05 beside CUBIC, at most 0.32, and 1.00 of an idle link. A lower loss target changed nothing. With the usual target delay, it took most of 1 of 12 links with an AQM from CUBIC.
