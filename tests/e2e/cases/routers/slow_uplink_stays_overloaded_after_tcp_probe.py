"""Detects this fault: after a probe of TCP, a console's own Control packets keep its slow uplink overloaded.

Promise: docs/guarantees.md, P4, and the rate of release 0.4.0, which needs about 40 s here.
Trigger: 12 consoles each have their own router, and their own loss-free link of 1.16 Mbit/s down and 12
kbit/s up, whose uplink buffers 12 kB. UDP and TCP both work.
Expected: each fetch of 4.4 MB finishes within 52 s. CONTROL=1 sets `--service equal`, so that the consoles
send no demand declarations.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os

from harness import report_result, require_condition, wait_until
from topology import Topology

CONSOLE_COUNT, MAX_TIME_S = 12, 52
SETTINGS = {
    "threads": 1,
    "cache-size": "16MiB",
    **({"service": "equal"} if os.environ.get("CONTROL") == "1" else {}),
}

topology = Topology(4_400_000)
consoles = [
    (
        topology.add_host(7, uplink={"mbps": 0.012, "buffer_ms": 8000}, mbps=1.157, buffer_ms=83),
        topology.start_router(settings=SETTINGS, is_prefetched=False),
    )
    for _ in range(CONSOLE_COUNT)
]
downloads = [topology.start_fetch([host], [router]) for host, router in consoles]
wait_until(lambda: all(download.process.poll() is not None for download in downloads), MAX_TIME_S)
exit_codes = [download.process.poll() for download in downloads]
require_condition(set(exit_codes) <= {0, None}, f"unexpected exit codes {exit_codes}")
report_result(
    None not in exit_codes,
    f"expected {CONSOLE_COUNT} fetches within {MAX_TIME_S} s, got {exit_codes.count(0)}",
)
