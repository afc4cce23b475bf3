"""Detects this fault: detects this fault: a console that waits for a release never leaves a draining
router if it reaches its other router only over TCP.

Expected: `drain` exits 0, because "a client that waits for a release moves within seconds". CONTROL=1
omits the firewall.
"""

import subprocess
import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_success
from operations import run_fetch, run_rankcast, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
other_router = network.start_router("other", studio.origins)
wait_until_ready(*studio.origins, studio.router, other_router)
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
if not IS_CONTROL:
    rule = f"udp sport 32768-65535 udp dport {other_router.port} drop"
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip t {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}",
    )
require_success(run_fetch(network.binary, [other_router], get_name("1.9"), "previous"))
fetch = start_fetch(network.binary, [f"{studio.router},{other_router}"], get_name("2.0"), "output", "--wait")
time.sleep(2)
drain = run_rankcast(
    network.binary, "drain", "--router", studio.router, *NETWORK_KEY_ARGUMENTS, "--timeout", 20
)
require_condition(fetch.process.poll() is None, "the console has ended its wait")
report_result(drain.exit_code == 0, f"drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s")
