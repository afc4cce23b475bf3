# A console waits only on the rate that it has shown

Figures are simulated unless they say otherwise. "The comparison" is `bench/links/compare_service.py`. A console's *ratio* is its time over the larger of its time with equal service and its fair time.
[idle-ports.md](idle-ports.md) has the other half of this change. `one-port` is 64 consoles at 8 times one port, and "16 consoles" is the crowd of `OrderedServiceTest`.

## The problem

A console waited until its declared rate just met its deadline. The wait kept that rate from being tested, so a console behind a policer or on a shared line took up to twice its fair time. The model of equal sharing
used the same rates, and so understated the share of everybody else.

## The rule

A console has two laxities: by its declared rate, and by the highest goodput that it has had for 0.5 s. When the second falls to 0, it is served ahead of its turn until it has shown two shares. At -15% of its fair time, it is served in any case.
If it cannot show more, it stays served, so a crowd about which nothing is known ends in equal sharing. This replaces the single check of long fetches.

The model takes a measured limit for the declared rate, divides a line among the consoles of one address, and gives each link a share. The service time counts only the share that the consoles without laxity leave.

## Options for the check

A check delivers bytes early, which costs about half of their time in the mean. The cells are means in seconds; 0.5.0 has 22.1 and 26.5.

| Check | 16 consoles | ... on a host that stalls |
|---|---|---|
| In addition, at three shares, until it has shown 2.5 | 27.0 | 29.8 |
| ... with a timeout of 1.3 s, and no bypass check for the consoles that were there under equal sharing | 24.5 | 29.2 |
| ... displacing the served consoles, and at once for a new fetch | 24.1 | 28.4 |
| ... at the full rate, and admitted by declared rates | 23.5 | 28.2 |
| **... and a plain file is declared before its first generation is complete** | 23.6 | 27.0 |
| No checks, with that declaration | 22.0 | 25.6 |

Wrong guesses:

- **That a slow check is cheap.** Checks in addition squeeze each other, show little, and must be repeated. After each wait begins, a console's open requests are also answered for another second.
- **That admission should count at most twice the shown rate.** It helped behind policers, but every fast console then displaced the others in steps.
- **That a served console below its modelled share is at its limit.** At a slowed or stalling port all are, and each lower count admitted more: `one-port` took 66 s instead of 60. A limit now needs other consoles that
  receive more at the same time, and a maximum needs a steady port with room.
- **That a console may resume at the served share.** 16 consoles on one link then flooded it. The start rate is now bounded by the measured limit.
