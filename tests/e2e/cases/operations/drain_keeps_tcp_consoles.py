"""Detects this fault: consoles over TCP stay on a draining router although their path lists a healthy
one, so `drain` exits 3.

Expected: exit 0 with the default --timeout. With CONTROL=1, UDP is not blocked. The script needs
nftables.
"""

import subprocess
import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from operations import IS_CONTROL, start_fetch, start_rankcast, wait_until_ready

CONSOLE_COUNT = 10
CONSOLE_ADDRESS = "127.0.0.9"

network = create_network()
origins = network.start_origins(2)
routers = [
    network.start_router(f"edge{index}", origins, {"admin": f"127.0.0.1:{7100 + index}"})
    for index in range(2)
]
wait_until_ready(*origins, *routers)
network.publish_content(50_000_000, origins)
if not IS_CONTROL:
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=(
            "table inet firewall { chain input { type filter hook input priority 0; "
            f"ip saddr {CONSOLE_ADDRESS} meta l4proto udp drop; }}; }}\n"
        ),
    )
fetches = []
for index in range(CONSOLE_COUNT):
    fetches.append(
        start_fetch(
            network.binary,
            [f"{routers[0]},{routers[1]},source={CONSOLE_ADDRESS}"],
            NAME,
            f"output{index}",
            "--rate-limit",
            "3Mbit/s",
        )
    )
    time.sleep(0.5)
time.sleep(2)
drain = start_rankcast(network.binary, "drain", "--router", routers[0], *NETWORK_KEY_ARGUMENTS).wait_for_exit(
    kill_after_s=95
)
require_condition(all(fetch.process.poll() is None for fetch in fetches), "a fetch ended before the drain")
report_result(
    drain.exit_code == 0,
    (
        f"expected exit 0 for {CONSOLE_COUNT} consoles, got exit {drain.exit_code} after "
        f"{drain.elapsed_s:.0f} s: {' '.join(drain.stderr.split('error:')[-1].split())[-170:]}"
    ),
)
