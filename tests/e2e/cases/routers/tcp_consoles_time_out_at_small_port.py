"""Detects this fault: consoles that have only TCP time out at a small port.

Promise: docs/guarantees.md, P4: a fetch with a live path and at most 10% loss finishes.
Trigger: 40 consoles without UDP fetch 400 kB each through a port of 4 Mbit/s, with `--timeout 12`.
Expected: each fetch succeeds; equal shares need about 35 s. With CONTROL=1, the port has 40 Mbit/s.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from port_crowd import GROUP, SCENARIO
from scale import count_failed_fetches, run_scenario

text = (SCENARIO.format(service="ordered", content_bytes=400_000, port_mbps=40 if IS_CONTROL else 4)
        .replace("unavailable_timeout_s = 30", "unavailable_timeout_s = 12")
        + GROUP.format(name="console", count=40, link_keys='udp = "blocked"'))
failure_count = count_failed_fetches(run_scenario(create_network(), text))
report_result(failure_count == 0, f"{failure_count} of 40 fetches failed")
