"""Detects this fault: an update across several versions declares only its current delta to the router.

Promise: docs/ordered-service.md, Waiting: "The router announces the expected start and finish", and
docs/rollout.md: `backlog_bytes` is "what the running fetches of all names still need".
Trigger: 12 consoles update from version 1 to version 5 at a full port. Each version adds 3 MB.
Expected: 5 s after the start, `backlog_bytes` is at least half of what the consoles then download, and the
median console needs at most twice the time to its first announced finish. With CONTROL=1, version 5 has
version 1 as its base, so that one delta has the same bytes.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowds import WAIT_TEXT, Crowd, get_rollout, parse_duration
from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, run_studio_command
from studio import generate_bytes, get_name, write_tree

CONSOLE_COUNT, LAST_VERSION, FILE_BYTES, PORT_BPS = 12, 5, 3_000_000, 32e6

network = create_network()
origins = network.start_origins(2)
full_router = network.start_router("full", origins, {"egress-limit": f"{PORT_BPS:.0f}bit/s"})
fast_router = network.start_router("fast", origins)
files, base_arguments = {"game": generate_bytes(0, 20_000_000)}, []
for version in range(1, LAST_VERSION + 1):
    if version > 1:
        files[f"level{version}"] = generate_bytes(version, FILE_BYTES)
    if not IS_CONTROL or version in (1, LAST_VERSION):
        require_success(
            run_studio_command(
                network.binary,
                origins,
                "publish",
                write_tree(f"source{version}", files),
                get_name(version),
                *base_arguments,
                timeout_s=60,
            )
        )
        base_arguments = ["--base", get_name(version)]
installations = Crowd(network)
outputs = [installations.start_console(get_name(1), [fast_router]).output for _ in range(CONSOLE_COUNT)]
wait_until(lambda: not installations.list_running_consoles(), 60)
require_condition(all(console.exit_code == 0 for console in installations.consoles), "an installation failed")

crowd = Crowd(network)
for output in outputs:
    crowd.start_console(get_name(LAST_VERSION), [full_router], "--rate-limit", "16Mbit/s", output=output)
time.sleep(5)
backlog_bytes = get_rollout(network, get_name(LAST_VERSION), full_router)["total"]["backlog_bytes"]
remaining_bytes = CONSOLE_COUNT * (LAST_VERSION - 1) * FILE_BYTES - crowd.get_time() * PORT_BPS / 8
wait_until(lambda: not crowd.list_running_consoles(), 120)
require_condition(all(console.exit_code == 0 for console in crowd.consoles), "an update failed")
finish_times_s = []  # Pairs of the real and the first announced finish.
for console in crowd.consoles:
    for time_s, line in [entry for entry in console.lines if WAIT_TEXT in entry[1]][:1]:
        finish_times_s.append((console.end_s, time_s + parse_duration(line.partition("finish in")[2])))
require_condition(finish_times_s, "no console has waited for its turn")
real_s, announced_s = sorted(finish_times_s, key=lambda pair: pair[0] / pair[1])[len(finish_times_s) // 2]
report_result(
    backlog_bytes >= remaining_bytes / 2 and real_s <= 2 * announced_s,
    (
        f"rollout reported {backlog_bytes / 1e6:.0f} MB for at least {remaining_bytes / 1e6:.0f} MB; the"
        f" median console's finish was announced for {announced_s:.0f} s, and came at {real_s:.0f} s"
    ),
)
