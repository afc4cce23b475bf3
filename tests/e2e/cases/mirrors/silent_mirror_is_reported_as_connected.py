"""A fetch reports a mirror as "connected" although its TCP handshake has had no response.

Promise: docs/fetching.md, Timeouts and errors, exit 3 comes with "the state of each path".
Trigger: a firewall drops the packets to the mirror, and the fetch ends within 10 s.
Expected: another state than "connected". CONTROL=1 uses a router at that address.
"""

from harness import report_result, run_tool
from platform_support import IS_CONTROL, MirroredFile

studio = MirroredFile()
for command in (
    "link add server0 type veth peer name client0",
    "address add 192.0.2.2/24 dev client0",
    "link set client0 up",
    "link set server0 up",
    "neighbor add 192.0.2.1 lladdr 02:00:00:00:00:01 dev client0",
):
    run_tool(f"ip {command}")
fetch = studio.fetch_file("192.0.2.1:443" if IS_CONTROL else "https://192.0.2.1", timeout_s=4)
report_result(fetch.exit_code == 3 and ": connected" not in fetch.stderr, fetch.format_outcome())
