# How often a console wakes

**Problem.** A console runs beside a game, and used 2 to 3.3 times the CPU time per byte of aria2c, which hashes nothing. At 20 Mbit/s it woke 2,100 times
per second, once per packet, and each wake-up polled the paths, the consumer and the resolver. SHA-256 was 3% of its profile. Routers already leave their
input queued for 3 ms ([wake-ups.md](wake-ups.md)), but `FetchNode` did not.

## Options

| Option | Result |
|---|---|
| Poll the resolver only every 50 ms during a transfer | Not built. It would delay a withdrawal and the name request of a new face, for a cost that mostly goes with the wake-ups |
| A fixed input delay | Not built. On a LAN, 3 ms is many round trips, and the credit is sized by the round trip |
| **An eighth of the shortest round trip, at most 8 ms** | Chosen. Feedback and loss reports are at most an eighth of a round trip late. The kernel's arrival times keep the delay out of the controller's samples |

The delay starts after the first second of a fetch, so that short fetches, which P4 judges by their latency, never have it. It is zero while a TCP face is up,
because TCP has no arrival times. `InputModerator` also limits it to 128 KiB of queued input, which is 1 ms at 1 Gbit/s.

The profile also showed a formatted string in each poll of the resolver. We suspected an unused error message of the timeout. It was the argument of
`try_emplace`, which built a `Path` with the error "no response" for each existing face. That was about 4% of a simulation's samples. It is fixed in the same
change, and was not timed by itself.

## Result

Real processes: one fetch of 12 s (8 s at 1,000 Mbit/s) from a warm router, over two TUN links with 77% and 23% of the rate, 20 and 60 ms, and 2% and 6% loss.
aria2c fetches from nginx with BBR. Three alternating runs on a loaded machine, so the ratios count.

| Mbit/s | CPU s/GB: 0.4.0 | With the delay | aria2c | Wake-ups/s: 0.4.0 / with the delay | Goodput: 0.4.0 / with the delay |
|---|---|---|---|---|---|
| 20 | 49.3, 45.6, 54.8 | 23.2, 22.1, 31.3 | 17.7, 23.5, 27.5 | 1,430-2,140 / 480-650 | 17.7-18.4 / 17.8-18.3 |
| 130 | 22.8, 21.9, 19.6 | 7.5, 9.7, 9.8 | 6.9, 9.1, 8.4 | 3,680-7,790 / 820-1,220 | 113-119 / 115-118 |
| 1,000 | 5.3, 6.1, 6.1 | 5.2, 3.9, 4.4 | Not run | 3,420-4,930 / 1,080-1,360 | 810-825 / 842-875 |

The goals, aria2c's cost and 3 CPU s/GB at 1,000 Mbit/s, are still missed: by 0.94 to 1.3 times and by 1.3 to 1.7 times. At 1,000 Mbit/s, the first
second is an eighth of the run. The simulator does not model the delay, and neither does the portable `SocketLoop`, which Windows uses.
