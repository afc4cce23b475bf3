"""Detects this fault: a console that fetches at 400 kbit/s stays on a draining router for up to a minute or
more, although its path lists a healthy one.

Expected: `drain` exits 0 within 25 s. With CONTROL=1, the consoles fetch at 4 Mbit/s.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import start_fetch, start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

CONSOLE_COUNT = 16

studio = Studio(2)
network = studio.network
routers = [studio.router, network.start_router("healthy", studio.origins)]
wait_until_ready(*studio.origins, *routers)
studio.publish_tree("2.0", {"game": generate_bytes(2, 40_000_000)})
fetches = []
for index in range(CONSOLE_COUNT):
    fetches.append(start_fetch(network.binary, [",".join(map(str, routers))], get_name("2.0"),
                               f"output{index}", "--rate-limit", "4Mbit/s" if IS_CONTROL else "400kbit/s"))
    time.sleep(0.5)
drain = start_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS).wait_for_exit(
    kill_after_s=25)
require_condition(all(fetch.process.poll() is None for fetch in fetches), "a fetch has ended")
report_result(drain.exit_code == 0, f"expected drain exit 0 within 25 s, got {drain.exit_code}")
