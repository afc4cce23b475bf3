"""Detects this fault: detects this fault: consoles without UDP that wait for a release never leave a
draining router, although they have a session with the other router of their list.

Expected: `drain` exits 0, because "a client that waits for a release moves within seconds". CONTROL=1
omits the firewall.
"""

import subprocess
import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import run_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

FIREWALL_RULES = """table ip t {
  chain o { type filter hook output priority 0; meta skgid 5 meta l4proto udp meta mark set 1; }
  chain i { type filter hook input priority 0; meta mark 1 drop; }
}
"""

studio = Studio(2)
network = studio.network
other_router = network.start_router("other", studio.origins)
wait_until_ready(*studio.origins, studio.router, other_router)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
if not IS_CONTROL:
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=FIREWALL_RULES)
fetches = [
    network.start_fetch(
        get_name("2.0"),
        [f"{studio.router},{other_router}"],
        arguments=["--wait"],
        prefix="setpriv --regid 5 --clear-groups",
    )
    for _ in range(3)
]
time.sleep(4)
drain = run_rankcast(
    network.binary, "drain", "--router", studio.router, *NETWORK_KEY_ARGUMENTS, "--timeout", 15
)
require_condition(all(fetch.process.poll() is None for fetch in fetches), "a console has ended its wait")
report_result(drain.exit_code == 0, f"drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s")
