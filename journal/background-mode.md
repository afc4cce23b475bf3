# Background mode

Figures are simulated.

A face in the background ignores competitors and groups, and has no target delay beyond the noise. That alone left it a median of 0.43 shares beside other consoles, and up to 2.3 beside CUBIC. Lowering its rate by 40% per second
while a shared link has a queue gave 0.03 beside consoles, 0.07 beside BBR and 0.05 beside CUBIC. A lower loss target changed nothing. With the usual target delay, it took most of 1 of 12 links with an AQM from CUBIC.

## It also yielded to itself

On 150 random idle links, a fetch in the background took up to 12 times as long as in the foreground. Jitter, a varying rate and TCP all make a link look shared, and the face's own queue then lowered its rate.

| Change | Effect |
|---|---|
| The decrease starts at the target delay instead of at 0, and [counts at most 100 ms of a loop](long-paths.md) | Two consoles on a varying link of 200 ms: from 12 times the foreground's time to below 1.2 |
| ... but at half of the target if the dispersion is regular | At 100 Mbit/s, a foreground face keeps only 0.4 ms more. Without this, the two shared equally |
| Jitter raises the target only if the dispersion is irregular, as over TCP | Beside BBR in a short buffer, the competitor's bursts had raised it |
| Loss or a full buffer, with queueing noise, gives the full decrease | Such a buffer hides its queue in the base delay. Highest share beside BBR, of 12 links: 3.85 to 0.43 |

**Open.** On 1 of 20 links beside BBR, a buffer of 8 ms drops 20% of all packets. The face takes that for random loss, and keeps half of the link. On cellular links it uses a median of 0.70, because it keeps no reserve.
Over TCP with 10% loss, it needs up to 1.7 times as long as in the foreground.
