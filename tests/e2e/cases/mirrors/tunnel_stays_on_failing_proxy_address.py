"""A console never tries the second address of its proxy while the first answers CONNECT with status 503.

Promise: docs/proxies.md and P3 (docs/guarantees.md), a fetch completes while it has a working path.
Trigger: UDP is blocked, and the proxy's name has two addresses, of which the first has lost its uplink.
Expected: exit 0. CONTROL=1 lets the first address refuse connections instead.
"""

from harness import report_result, run_tool
from platform_support import IS_CONTROL, MirroredFile, add_host_addresses, start_proxy

studio = MirroredFile()
run_tool("ip address add 192.0.2.1/32 dev lo")
first_address, second_address = add_host_addresses("proxy.example")
if not IS_CONTROL:
    start_proxy(first_address, 3128, status=503)
targets = start_proxy(second_address, 3128, target_address=("127.0.0.1", studio.router.port))
fetch = studio.fetch_file("192.0.2.1:443", "--proxy", "proxy.example:3128", timeout_s=25)
report_result(
    studio.is_installed(),
    f"the working address had {len(targets)} tunnels; expected exit 0, got {fetch.format_outcome()}",
)
