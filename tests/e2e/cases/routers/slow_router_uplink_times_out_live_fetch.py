"""Detects this fault: a fetch exits 3 while its router is receiving the requested generation.

Promise: docs/guarantees.md, P4: while a path is live and loses at most 10%, a fetch finishes. Exit 3 is for
dead paths.
Trigger: a cold router has an uplink of 48 kbit/s with 10% loss, and one console with the default `--timeout`.
Expected: the fetch has not failed after 70 s. CONTROL=1 omits the loss.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os

from harness import NAME, TRUST_ARGUMENTS, create_network, report_result, require_condition, wait_until

LOSS_RATE = 0 if os.environ.get("CONTROL") == "1" else 0.1
DEFAULT_TIMEOUT_S, DURATION_S = 60, 70

network = create_network()
origins = network.start_origins(2)
network.publish_content(2_000_000, origins)
router = network.start_router(
    "edge", [network.add_link(origins[0], 0.048, 20, loss_rate=LOSS_RATE, buffer_ms=300)]
)
require_condition(
    wait_until(lambda: network.run_command("info", [router], [NAME, *TRUST_ARGUMENTS]).exit_code == 0, 30),
    "the router does not reach the origins",
)
fetch = network.fetch_name(NAME, [router], timeout_s=DEFAULT_TIMEOUT_S, kill_after_s=DURATION_S)
has_failed = fetch.exit_code not in (0, -9)
report_result(
    not has_failed,
    f"expected no failure within {DURATION_S} s, got " + (fetch.format_outcome() if has_failed else "none"),
)
