#!/usr/bin/env python3
"""Origins that are over 100 ms apart never make a scheduled release that is due when they start.

Three origins have a round trip of 250 ms between each other. A version is under embargo with a release time.
All origins are killed before that time, and start again just after it. All of them catch up and vote.
Expected: the version is released, so a fetch exits 0 within 15 s.
CONTROL=1 uses a round trip of 60 ms.
"""

import time

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_condition, require_success
from origin_support import IS_CONTROL, wait_until_current
from studio import format_time, generate_bytes, get_name, write_tree

RTT_MS = 60 if IS_CONTROL else 250
RELEASE_DELAY_S = 8
MAX_DELAY_S = 15
NAME = get_name("2.0")

network = create_network()
origins = network.add_origins(3)
for index, origin in enumerate(origins):
    for peer in origins[:index]:
        network.connect_daemons(origin, peer, 100, RTT_MS)
    origin.start_process()
require_condition(wait_until_current(origins), "the origins did not reach the voting state 'current'")
router = network.start_router("edge", origins[:1])
studio_arguments = [*PUBLISHER_ARGUMENTS, *(f"--origin={origin}" for origin in origins)]

source = write_tree("source", {"game.bin": generate_bytes(1)})
require_success(network.run_command("publish", [], [source, NAME, "--embargo", "--quiet", *studio_arguments]))
release_time = time.time() + RELEASE_DELAY_S
require_success(
    network.run_command("release", [], [NAME, "--at", format_time(release_time), *studio_arguments]))
for origin in origins:
    origin.kill_process()
require_condition(time.time() < release_time, "the origins were killed after the release time")
time.sleep(release_time + 0.5 - time.time())
for origin in origins:
    origin.start_process()
require_condition(wait_until_current(origins), "the restarted origins did not catch up")

fetch = network.start_command(
    "fetch", [router], [NAME, "--trust", "keys/publisher.pub", "--output", "game", "--quiet", "--wait",
                        "--deadline", MAX_DELAY_S]).wait_for_exit()
report_result(fetch.exit_code == 0,
              f"{time.time() - release_time:.1f} s after the release time, fetch --wait ended with "
              f"{fetch.format_outcome()}")
