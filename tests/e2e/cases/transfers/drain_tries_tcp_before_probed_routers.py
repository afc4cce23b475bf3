"""Detects this fault: a waiting console on a draining router tries TCP at each router before UDP at any.

The console has four routers, and its firewall drops TCP. During its preload it probes the other three, which
are congested then, and stays on the first. That router is drained while the console waits for the release.

Expected: `drain` ends within 8 s, because each router responds over UDP. CONTROL=1 has no firewall.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_trigger, run_tool
from operations import get_status, run_rankcast, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

CONSOLE_ADDRESS, PRELOAD_DURATION_S, MAX_DRAIN_DURATION_S = "127.1.0.2", 19, 8

studio = Studio(2)
network = studio.network
routers = [studio.router, *(network.start_router(f"edge{index}", studio.origins) for index in range(3))]
wait_until_ready(*studio.origins, *routers)
studio.publish_tree("2.0", {"game": generate_bytes(2, 9_000_000)}, "--embargo")
if not IS_CONTROL:
    run_tool("nft add table ip firewall")
    run_tool("nft add chain ip firewall output { type filter hook output priority 0 ; }")
    run_tool(f"nft add rule ip firewall output ip saddr {CONSOLE_ADDRESS} ip protocol tcp drop")
run_tool("ip link set lo mtu 1500")
run_tool("tc qdisc add dev lo root handle 1: htb")
for class_id, rate, members in (("1:1", "5mbit", routers[:1]), ("1:2", "200kbit", routers[1:])):
    run_tool(f"tc class add dev lo parent 1: classid {class_id} htb rate {rate} quantum 1500")
    run_tool(f"tc qdisc add dev lo parent {class_id} pfifo limit 30")
    for router in members:
        run_tool(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {CONSOLE_ADDRESS}/32 "
                 f"match ip sport {router.port} 0xffff flowid {class_id}")

fetch = start_fetch(network.binary, [f"{','.join(map(str, routers))},source={CONSOLE_ADDRESS}"],
                    get_name("2.0"), "output", "--preload", "--wait", timeout_s=60)
time.sleep(PRELOAD_DURATION_S)
run_tool("tc qdisc del dev lo root")
client_counts = [get_status(router)["face_count"] - len(studio.origins) for router in routers]
require_condition(client_counts[0] == 1, f"the routers have {client_counts} clients")
# Probes start at random times. If the preload ends during one, that face stays open, and replaces the first.
require_trigger(client_counts == [1, 0, 0, 0], f"the preload ended during a probe: {client_counts} clients")
drain = run_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS, "--timeout", 30)
require_condition(fetch.process.poll() is None, "the console has ended its wait")
report_result(drain.exit_code == 0 and drain.elapsed_s <= MAX_DRAIN_DURATION_S,
              f"expected exit 0 within {MAX_DRAIN_DURATION_S} s, got exit {drain.exit_code} "
              f"after {drain.elapsed_s:.1f} s")
