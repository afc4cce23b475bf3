# Accounting for bytes and failures

A studio that moves traffic from its CDN must see, for each title, what routers and mirrors supply, and why fetches fail. Routers counted only completed fetches.

Only the last option was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Routers count the slices that they send | They never see a mirror's bytes, and it adds a lookup per slice |
| Totals in the last report only | A download of hours shows nothing until its end, and a killed console nothing at all |
| Running totals in each report | The primary router changes, and a new one cannot know what another has counted |
| **The new bytes since the last report, to the primary router only** | Sums over routers need no coordination. A report on a session that then ends is lost, so the error is an undercount |

The counts are extension fields of the existing report, which release 0.4.0 skips. A console without a router keeps them for its next report.
A failure before the name is resolved has no content ID. It counts only in the router's total, because a label from a console's text would be unbounded.

A fetch from a mirror alone previously had the speed 0 and did not count as completed. The reporter now adds both sources.
