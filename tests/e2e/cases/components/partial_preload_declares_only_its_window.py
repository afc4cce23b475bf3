"""Detects this fault: after an interrupted preload, an installation declares at most 40 MiB to the router.

Promise: docs/rollout.md: `backlog_bytes` is "what the running fetches of all names still need", and
docs/ordered-service.md: a console declares "the age, size and remainder of its fetch", from which the router
announces its finish.
Trigger: two consoles preload a few MB of a version of 200 MB, and are interrupted. They install it after the
release.
Expected: `backlog_bytes` is at least 80% of what they lack. With CONTROL=1, they do not preload.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import signal
import time

from crowds import Crowd, get_rollout
from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, run_studio_command
from studio import generate_bytes, get_name, write_tree

CONSOLE_COUNT, FILE_COUNT, FILE_BYTES, PORT_BPS = 2, 200, 1_000_000, 40e6
VERSION_NAME = get_name("2.0")

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"egress-limit": f"{PORT_BPS:.0f}bit/s"})
source = write_tree(
    "source", {f"file{index}": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
)
require_success(
    run_studio_command(network.binary, origins, "publish", source, VERSION_NAME, "--embargo", timeout_s=60)
)
outputs = [f"console{index}/game" for index in range(CONSOLE_COUNT)]
crowd = Crowd(network)
if not IS_CONTROL:
    preloads = [crowd.start_console(VERSION_NAME, [router], "--preload", output=output) for output in outputs]
    time.sleep(3)
    for preload in preloads:
        preload.process.send_signal(signal.SIGINT)
    require_condition(wait_until(lambda: not crowd.list_running_consoles(), 20), "a preload ignores SIGINT")
require_success(run_studio_command(network.binary, origins, "release", VERSION_NAME))
for output in outputs:
    crowd.start_console(VERSION_NAME, [router], "--wait", output=output)
time.sleep(8)
total = get_rollout(network, VERSION_NAME, router)["total"]
require_condition(len(crowd.list_running_consoles()) == CONSOLE_COUNT, "an installation has ended")
min_backlog_bytes = CONSOLE_COUNT * FILE_COUNT * FILE_BYTES - crowd.get_time() * PORT_BPS / 8
report_result(
    total["backlog_bytes"] >= 0.8 * min_backlog_bytes,
    (
        f"rollout reports {total['backlog_bytes'] / 1e6:.0f} MB and an end in {total['expected_end_s']} s;"
        f" the consoles lack at least {min_backlog_bytes / 1e6:.0f} MB, which takes"
        f" {8 * min_backlog_bytes / PORT_BPS:.0f} s"
    ),
)
