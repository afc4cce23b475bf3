"""Detects this fault: `prefetch` of the live version exits 4, "was unpublished", if a cancelled successor
is unpublished.

Expected: the prefetch exits 0, because its name stays published. CONTROL=1 unpublishes that build before
the prefetch.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
router = network.start_router("distant", [network.add_link(studio.origins[0], 8, 10)])
wait_until_ready(*studio.origins, router)
files = {"assets.pak": generate_bytes(1, 5_000_000), "game": generate_bytes(2)}
studio.publish_tree("1.9", files)
studio.publish_tree("2.0", {**files, "game": generate_bytes(3)}, "--base", get_name("1.9"), "--embargo")
if IS_CONTROL:
    studio.require_command("unpublish", get_name("2.0"))
time.sleep(1)
prefetch = start_rankcast(
    network.binary,
    "prefetch",
    get_name("1.9"),
    "--all",
    "--quiet",
    "--via",
    studio.origins[0],
    *NETWORK_KEY_ARGUMENTS,
    "--timeout",
    10,
)
time.sleep(1)
require_condition(prefetch.process.poll() is None, "the prefetch has ended too early")
if not IS_CONTROL:
    studio.require_command("unpublish", get_name("2.0"))
report_result(prefetch.wait_for_exit().exit_code == 0, f"prefetch: {prefetch.format_outcome()}")
