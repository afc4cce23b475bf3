# A capacity that the admission keeps true

Figures are simulated unless they say otherwise. "The comparison" is `bench/links/compare_service.py`. [shown-rates.md](shown-rates.md) has the other half of this change, and the results of both.

## The problem

Release 0.5.0 admitted 1.05 times the measured capacity, by declared rates. If the served consoles received less than they declared, the deficit raised the load only until the goodput was 97% of that capacity.
Nothing ever offered more, so any capacity confirmed itself: 76 of 2,000 Mbit/s behind four policers, and 76 of 200 after a port had been slow. The only test of a larger port needed round trips without jitter.

## Changes

| Change | Why | Effect |
|---|---|---|
| A probe of 1.25 times the load, for 1.5 s in every 8 s | It multiplies whatever load the deficit has found, so it needs no declared rate to be true | A recovered port: worst `fair_stretch` from 2.7 to 1.2. A draft without probes was no faster on `one-port`, because the extra consoles are the next in the order anyway |
| The capacity no longer follows a low goodput by a tenth | That rule made the admission's own shortfall the new capacity. A failed attempt now measures again | Three constants less |
| Loss above 10% does not count as a full port | 16 consoles that flooded their shared link kept the send rate at its peak, at a goodput of 44 of 200 Mbit/s | |
| A goodput that varies with the number of consoles is no noise | At a port that is not full, each arrival changes the goodput. As noise, that widened every tolerance, and hid the idle port for 20 s | Seed 25 of the comparison: 3.8 to 1.6, together with a bypass check that no longer waits for a confirmed attempt |
| Ordering starts at twice the goodput, instead of 1.5 times | Below that, the errors cost more than the order gains | Seeds 1 to 60: p99 from 1.35 to 1.27; ratio of the means from 0.943 to 0.945 |
| Each new console is served in addition for 1.3 s, and a growth of 7% then ends the attempt | Probes admit the next consoles in the order, which may all be behind the same full link | One console beside a full link of 40: from 51 to 11 s on real processes. It cost a draft 0.7 s on `one-port` |
| A face without a declaration has no limit in its third and fourth second, and none later if it had two shares under equal sharing | The same for consoles of 0.4.0 | From 50 to 12 s on real processes |
| An exempt console loses its exemption when it yields to the others | A TCP console that had been alone filled its link for another second, and then never waited | The others' worst `fair_stretch` from 1.71 to 1.35, in 6 seeds |
| The bypass check compares the median goodput | With the mean, the gap after one finish hid the growth | Missed in 2 of 8 seeds instead of 2 of 6, so the gain is not shown |
| The CPU is the port only by the worker's CPU time. A worker that mostly waits for its core shares equally | It sends one burst per face and wake-up, so its rate is proportional to the number of served consoles | |

## What failed, and what was not built

- **One threshold of 10% for all growth.** On a host that stalls, attempts then ended again and again: a mean of 32 to 35 s instead of 26. The low threshold now applies only during a bypass check.
- **A timeout for unconfirmed attempts** was not built. A crowd that overstates its links by 30% keeps a deficit for good, and is ordered correctly.
- **Regular equal sharing** would find a bypass of any size. It must recur within the service time of the waiting consoles, which would take a fifth of the time of a short release.
- **Only the CPU time, without the rule for a starved worker.** The attempts failed as they should, but each cost 3 s at half the rate: 342 against 453 Mbit/s with equal shares, on real processes.
