"""Detects this fault: a router never reconnects to a restarted parent, because its own Hellos keep a stale
NAT entry alive.

The parent runs behind a DNAT rule, as a container with a published port does. It restarts with another
private address, and the rule is updated. New flows reach it at once, but the edge router's flow does not.
Expected: a fetch through the edge router succeeds within 45 s. CONTROL=1 keeps the private address.
"""

import signal
from pathlib import Path

from crowd import IS_CONTROL
from harness import NAME, ClientNamespace, create_network, report_result, require_success, run_tool
from namespaced_router import start_router_in_namespace


def create_namespace(index, gateway_ip, host_ip):
    namespace = ClientNamespace()
    run_tool(f"ip link add server{index} type veth peer name client0 netns {namespace.process.pid}")
    run_tool(f"ip address add {gateway_ip}/24 dev server{index}")
    run_tool(f"ip link set server{index} up")
    assign_address(namespace, gateway_ip, host_ip)
    return namespace


def assign_address(namespace, gateway_ip, host_ip):
    for command in (
        "address flush dev client0",
        f"address add {host_ip}/24 dev client0",
        "link set client0 up",
        f"route replace default via {gateway_ip}",
    ):
        run_tool(f"{namespace.prefix} ip {command}")


def forward_public_port(private_ip):
    run_tool("nft flush chain ip nat inbound")
    run_tool(f"nft add rule ip nat inbound iifname server0 udp dport 6363 dnat to {private_ip}:{parent.port}")


network = create_network()
origins = network.start_origins(2, {"listen": "0.0.0.0:{port}"})
network.publish_content(1_000_000, origins)
publish = require_success(network.publish_file(network.create_source(1_000_000), f"{NAME}-2", origins))
edge_namespace = create_namespace(0, "192.0.2.1", "192.0.2.2")
parent_namespace = create_namespace(1, "198.51.100.1", "198.51.100.2")
origin_addresses = [f"198.51.100.1:{origin.port}" for origin in origins]
parent = start_router_in_namespace(network, parent_namespace, "parent", origin_addresses)
run_tool("nft add table ip nat")
run_tool("nft add chain ip nat inbound { type nat hook prerouting priority dstnat ; }")
forward_public_port("198.51.100.2")
Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
edge = start_router_in_namespace(network, edge_namespace, "edge", ["192.0.2.1:6363"])
require_success(network.fetch_name(NAME, [edge], prefix=edge_namespace.prefix))

parent.kill_process(signal.SIGTERM)
new_private_ip = "198.51.100.2" if IS_CONTROL else "198.51.100.3"
assign_address(parent_namespace, "198.51.100.1", new_private_ip)
forward_public_port(new_private_ip)
parent.start_process()
fetch = network.fetch_name(f"{NAME}-2", [edge], prefix=edge_namespace.prefix, timeout_s=45)
report_result(
    fetch.sha256 == publish.sha256,
    f"expected exit 0 from a fetch after the parent's restart, got {fetch.format_outcome()}",
)
