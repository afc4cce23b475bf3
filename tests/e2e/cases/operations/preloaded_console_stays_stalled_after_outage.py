"""Detects this fault: after one short outage, a `fetch --preload --wait` counts as stalled until the
release, so it keeps its backup path open, and keeps replacing its sessions with healthy routers.

Trigger: the origins stop for 3 s while two preloaded consoles wait.
Expected: 8 s later, the backup path of one console is closed, and the other, which has six routers, sends at
most 16 packets per second. CONTROL=1 omits --preload.
"""

import re
import time

from harness import report_result, require_condition, run_tool
from operations import start_fetch, stop_daemon, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

SAMPLE_DURATION_S, MAX_PACKET_RATE_PPS = 6, 16
BACKUP_ADDRESS, CONSOLE_ADDRESS = "127.1.0.1", "127.1.0.2"

studio = Studio(2)
network = studio.network
routers = [studio.router, *(network.start_router(f"edge{index}", studio.origins) for index in range(5))]
wait_until_ready(*studio.origins, *routers)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
arguments = ["--wait"] if IS_CONTROL else ["--wait", "--preload"]
consoles = [
    start_fetch(network.binary, paths, get_name("2.0"), f"output{index}", *arguments, timeout_s=60)
    for index, paths in enumerate(([routers[0], f"{routers[1]},backup,source={BACKUP_ADDRESS}"],
                                   [f"{','.join(map(str, routers))},source={CONSOLE_ADDRESS}"]))
]
time.sleep(3)
for origin in studio.origins:
    stop_daemon(origin)
time.sleep(3)
for origin in studio.origins:
    origin.start_process()
wait_until_ready(*studio.origins, *routers)
time.sleep(8)
run_tool("nft add table ip count")
run_tool("nft add chain ip count output { type filter hook output priority 0 ; }")
for address in (BACKUP_ADDRESS, CONSOLE_ADDRESS):
    run_tool(f"nft add rule ip count output ip saddr {address} counter")
time.sleep(SAMPLE_DURATION_S)
backup_rate_pps, console_rate_pps = (int(count) / SAMPLE_DURATION_S
                                     for count in re.findall(r"packets (\d+)", run_tool("nft list ruleset")))
require_condition(all(console.process.poll() is None for console in consoles), "a console has ended its wait")
report_result(backup_rate_pps == 0 and console_rate_pps <= MAX_PACKET_RATE_PPS,
              f"expected 0 packets/s on the backup path and at most {MAX_PACKET_RATE_PPS} to six routers, "
              f"got {backup_rate_pps:.1f} and {console_rate_pps:.1f}")
