"""After the console's address changes, a fetch from a mirror pauses for 7 to 12 s, and so fails with
--timeout 5.

Promise: docs/guarantees.md, P3, a fetch survives a changed address or interface, and normally resumes within
1 s.
Trigger: 1 s into the download, the console gets another address, as after a change of the Wi-Fi network.
Expected: exit 0. CONTROL=1 fetches from a router.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from connectors import MirrorServer
from harness import ClientNamespace, report_result, require_condition, run_tool
from operations import wait_until_ready
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

studio = MirroredFile(30_000_000)
console = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
console.configure_interfaces()
wait_until_ready(studio.network.start_router("remote", studio.origins, {"listen": "192.0.2.1:6363"}))
path = "192.0.2.1:6363" if IS_CONTROL else MirrorServer(host="192.0.2.1", bytes_per_second=8e6)
fetch = studio.network.start_fetch(
    VERSION_NAME,
    [path],
    OUTPUT,
    ["--rate-limit", "64Mbit/s"] if IS_CONTROL else [],
    prefix=console.prefix,
    timeout_s=5,
)
time.sleep(1)
require_condition(fetch.process.poll() is None, "the fetch has ended before the change")
run_tool(f"{console.prefix} ip address del 192.0.2.2/24 dev client0")
run_tool(f"{console.prefix} ip address add 192.0.2.3/24 dev client0")
fetch.wait_for_exit()
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
