"""Detects this fault: if one of a console's two routers is cut off from the origins, and the other one is
busy, a fetch abandons its rollback delta, and downloads the changed files whole.

Trigger: the first router has lost its origins. The second has a 16 Mbit/s uplink, which 20 other consoles
saturate. The console rolls back from version 2 to version 1.
Expected: it downloads only the delta, which the second router supplies. CONTROL=1 kills the first router.
"""

import time

from harness import report_result, require_condition, require_success
from operations import read_tree, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

CONSOLE_COUNT, SIZE_BYTES, ADDED_BYTES = 20, 4_000_000, 1_200_000

studio = Studio(2)
network = studio.network
uplink = network.add_link(studio.router, 100, 2)
isolated_router = network.start_router("isolated", [uplink])
busy_router = network.start_router("busy", [network.add_link(studio.router, 16, 20)])
wait_until_ready(*studio.origins, studio.router, isolated_router, busy_router)
files = {"game": generate_bytes(1, SIZE_BYTES), "level": generate_bytes(2, ADDED_BYTES)}
studio.publish_tree("1", files)
studio.publish_tree("2", {"game": flip_scattered_bits(files["game"], 0)}, "--base", get_name("1"))
for index in range(CONSOLE_COUNT):
    studio.require_command("publish", network.create_source(2_000_000), get_name(f"other/{index}"))
require_success(studio.fetch_name(get_name("2"), "output"))
(isolated_router if IS_CONTROL else uplink).kill_process()
for index in range(CONSOLE_COUNT):
    start_fetch(network.binary, [f"{busy_router},source=127.1.0.{index + 1}"], get_name(f"other/{index}"),
                f"other{index}", timeout_s=60)
time.sleep(4)
fetch = start_fetch(network.binary, [isolated_router, busy_router], get_name("1"), "output", timeout_s=60)
require_success(fetch.wait_for_exit())
require_condition(read_tree("output") == files, "the output differs from version 1")
received_bytes = count_received_bytes(fetch)
report_result(received_bytes < SIZE_BYTES // 2,
              f"expected less than {SIZE_BYTES // 2} bytes, got {received_bytes} in {fetch.elapsed_s:.1f} s")
