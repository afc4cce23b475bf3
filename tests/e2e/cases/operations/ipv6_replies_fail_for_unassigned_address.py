"""Detects this fault: a router on [::] sends no UDP reply from an IPv6 address of a local route, which is how
anycast servers accept a prefix.

Expected: the fetch uses UDP. CONTROL=1 dials an assigned global address instead.
"""

import os

from harness import NAME, ClientNamespace, create_network, report_result, require_success, run_tool

HOST = "2001:db8::1" if os.environ.get("CONTROL") == "1" else "2001:db8:a::7"

network = create_network()
origins = network.start_origins(2)
network.publish_content(5_000_000, origins)
router = network.start_router("edge", origins, {"listen": "[::]:{port}", "admin": "[::]:{port}"})
console = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
console.configure_interfaces("2001:db8::1/64 nodad", "2001:db8::2/64 nodad")
run_tool("ip route add local 2001:db8:a::/64 dev lo")
run_tool(f"{console.prefix} ip route add default via 2001:db8::1")
path = f"[{HOST}]:{router.port},interface=client0"
fetch = require_success(network.fetch_name(NAME, [path], prefix=console.prefix))
transport = fetch.result["paths"][0]["transport"]
report_result(transport == "udp", f"expected the transport udp, got {transport}")
