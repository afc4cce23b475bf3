"""Detects this fault: a router limits a console of 0.4.0 to the share of a link that it does not use.

Promise: docs/ordered-service.md: "A console whose path does not cross the bottleneck keeps being served", and
docs/performance.md: such a console keeps at least 0.93 of its rate under equal sharing.
Trigger: 40 consoles share one link of 60 Mbit/s to a router without a limit. A console of release 0.4.0 has
its own link of 8 Mbit/s. RANKCAST_342685E3 names the `rankcast` program of that release.
Expected: that console needs at most twice the time of its link. With CONTROL=1, the router has `--service
equal`.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from crowds import fetch_beside_shared_link
from harness import create_network, report_result
from operations import IS_CONTROL, get_release_binary

network = create_network()
report_result(*fetch_beside_shared_link(network, {"service": "equal"} if IS_CONTROL else {}, {},
                                        get_release_binary("RANKCAST_342685E3")))
