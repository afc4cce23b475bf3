#!/usr/bin/env python3
"""Origins that are over 100 ms apart never make a release whose time is past or under 2 s ahead.

Three origins have a round trip of 250 ms between each other. `release --at` names a time 1 s in the past,
and exits 0. There is no fault.
Expected: the version is released, so a fetch exits 0 within 15 s.
CONTROL=1 uses a round trip of 60 ms.
"""

import time

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_condition, require_success
from origin_support import IS_CONTROL, wait_until_current
from studio import format_time, generate_bytes, get_name, write_tree

RTT_MS = 60 if IS_CONTROL else 250
RELEASE_DELAY_S = -1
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

fetch = network.start_command(
    "fetch", [router], [NAME, "--trust", "keys/publisher.pub", "--output", "game", "--quiet", "--wait",
                        "--deadline", MAX_DELAY_S]).wait_for_exit()
report_result(fetch.exit_code == 0,
              f"{time.time() - release_time:.1f} s after the release time, fetch --wait ended with "
              f"{fetch.format_outcome()}")
