"""Detects this fault: a console with 2 ms of jitter waits for a crowd whose bottleneck it does not cross.

Promise: docs/ordered-service.md: "A console whose path does not cross the bottleneck keeps being served", and
none takes more than twice its time under equal sharing.
Trigger: 40 consoles share one link of 60 Mbit/s to a router without a limit. Another console has its own link
of 8 Mbit/s with 2 ms of jitter, as over Wi-Fi.
Expected: that console needs at most twice the time of its link, which is its time with `--service equal`.
With CONTROL=1, its link has no jitter.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from crowds import fetch_beside_shared_link
from harness import create_network, report_result
from operations import IS_CONTROL

report_result(*fetch_beside_shared_link(create_network(), {}, {"jitter_ms": 0 if IS_CONTROL else 2}))
