"""Detects this fault: an IPv6-only console fetches from the bootstrap router, although a dual-stack router
has its prefix. The origins, which validate the routers' addresses, have only IPv4.

Expected: the console uses the IPv6 address of `edge`. With CONTROL=1, it has only IPv4, and uses that.
"""

import os

from harness import (
    NAME,
    ClientNamespace,
    create_network,
    mount_hosts_file,
    report_result,
    require_condition,
    require_success,
    run_tool,
    wait_until,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_router(label, prefixes):
    settings = {"listen": "[::]:{port}", "admin": "[::]:{port}", "public-address": "cdn.example:{port}"}
    return network.start_router(label, origins, {**settings, "client-prefix": prefixes})


network = create_network()
console = ClientNamespace()
run_tool("ip link add name server0 type veth peer name client0")
console.configure_interfaces("2001:db8::1/64 nodad", "192.0.2.2/24" if IS_CONTROL else "2001:db8::2/64 nodad")
run_tool("ip address add 192.0.2.1/24 dev server0")
mount_hosts_file("127.0.0.1 localhost\n192.0.2.1 cdn.example\n2001:db8::1 cdn.example\n")
origins = network.start_origins(2)
bootstrap = start_router("bootstrap", ["198.51.100.0/24"])
edge = start_router("edge", ["192.0.2.0/24", "2001:db8::/64"])
network.publish_content(3_000_000, origins)
require_condition(
    wait_until(lambda: bootstrap.get_status()["discovery"]["announced_router_count"] == 2, 10),
    "the routers were not announced",
)
fetch = require_success(network.fetch_name(NAME, [f"cdn.example:{bootstrap.port}"], prefix=console.prefix))
address = fetch.result["paths"][0]["router"]
expected_address = f"{'192.0.2.1' if IS_CONTROL else '[2001:db8::1]'}:{edge.port}"
report_result(address == expected_address, f"expected the router {expected_address}, got {address}")
