"""Detects this fault: a router on [::] sends no UDP reply from an IPv6 address of a local route, which is how
anycast servers accept a prefix, or from a link-local address.

Expected: both fetches use UDP. CONTROL=1 dials an assigned global address instead.
"""

import os

from harness import NAME, ClientNamespace, create_network, report_result, require_success, run_tool

HOSTS = ["2001:db8::1"] if os.environ.get("CONTROL") == "1" else ["2001:db8:a::7", "fe80::1"]


def get_transport(host):
    fetch = network.fetch_name(NAME, [f"[{host}]:{router.port},interface=client0"], prefix=console.prefix)
    return require_success(fetch).result["paths"][0]["transport"]


network = create_network()
origins = network.start_origins(2)
network.publish_content(5_000_000, origins)
router = network.start_router("edge", origins, {"listen": "[::]:{port}", "admin": "[::]:{port}"})
console = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
console.configure_interfaces("2001:db8::1/64 nodad", "2001:db8::2/64 nodad")
run_tool("ip route add local 2001:db8:a::/64 dev lo")
run_tool(f"{console.prefix} ip route add default via 2001:db8::1")
run_tool("ip address add fe80::1/64 dev server0 nodad")
run_tool(f"{console.prefix} ip address add fe80::2/64 dev client0 nodad")
transports = {host: get_transport(host) for host in HOSTS}
report_result(set(transports.values()) == {"udp"}, f"expected the transport udp, got {transports}")
