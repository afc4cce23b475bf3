# Open: a short fetch behind a policer or a shared last mile gets its turn too late

**Fault.** Simulated: 20 consoles fetch 50 MB each through a port of 100 Mbit/s, and all others finish within 87 s. Two have a further limit on their links.

| Limit | The later of the two, ordered | With equal shares |
|---|---|---|
| A policer of 5 Mbit/s on 50 Mbit/s | 140 s | 86 s |
| 45 Mbit/s of other traffic on 50 Mbit/s | 143 s | 86 s |
| Three CUBIC flows on 20 Mbit/s | 111 s | 68 s |

**Cause.** A console declares the rate at which bursts arrive, which shows none of these limits. The router therefore overestimates its laxity. A limit near the equal share is the worst case,
because equal sharing hides it too, and it can then double the time.

**Why it is open.** Only a turn at the full rate shows the limit, and that costs a short fetch too much of the gain of the order. A fetch that needs over 60 s of service gets
such a [rate check](../../long-crowds.md#rate-checks).

**Test.** `policed_console_finishes_late`, which is expected to fail.
