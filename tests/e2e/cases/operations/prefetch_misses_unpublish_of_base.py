"""Detects this fault: detects this fault: `prefetch --all` waits for its timeout, and exits 3 with "no
progress", if its version is unpublished meanwhile and has a successor.

Expected: exit 4, "was unpublished during the prefetch". CONTROL=1 prefetches and unpublishes version 3.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, flip_scattered_bits, generate_bytes, get_name

studio = Studio(2)
network = studio.network
game, second_file = generate_bytes(1, 20_000_000), generate_bytes(2, 8_000_000)
studio.publish_tree("1", {"game": game})
studio.publish_tree(
    "2", {"game": flip_scattered_bits(game, 5), "second": second_file}, "--base", get_name("1")
)
studio.publish_tree(
    "3",
    {"game": flip_scattered_bits(game, 9), "second": second_file, "third": generate_bytes(3, 8_000_000)},
    "--base",
    get_name("2"),
)
router = network.start_router("slow", [network.add_link(origin, 12, 10) for origin in studio.origins])
wait_until_ready(router)
name = get_name("3" if IS_CONTROL else "2")
prefetch = start_rankcast(
    network.binary,
    "prefetch",
    name,
    "--quiet",
    "--all",
    "--via",
    studio.origins[0],
    *NETWORK_KEY_ARGUMENTS,
    "--timeout",
    6,
)
time.sleep(1.5)
require_condition(prefetch.process.poll() is None, "the prefetch ended before the unpublish")
studio.require_command("unpublish", name)
prefetch.wait_for_exit(25)
report_result(prefetch.exit_code == 4, f"expected exit 4, got {prefetch.format_outcome()[:200]}")
