"""Detects this fault: a router gets under 1 Mbit/s from origins whose segmented messages are lost after
sendmmsg() has accepted them, as behind a defective virtual network card.

The router's namespace drops each UDP packet above 1,500 bytes that arrives on its veth device.
Expected: a fetch of 30 MB through the cold router ends within 40 s. CONTROL=1 drops nothing.
"""

import re

from crowd import IS_CONTROL
from harness import NAME, ClientNamespace, create_network, report_result, require_condition, run_tool
from namespaced_router import start_router_in_namespace

DEADLINE_S = 40

network = create_network()
origins = network.start_origins(2, {"listen": "0.0.0.0:{port}"})
publish = network.publish_content(30_000_000, origins)
namespace = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
namespace.configure_interfaces()
action = "accept" if IS_CONTROL else "drop"
for command in (
    "table ip nic",
    "chain ip nic inbound { type filter hook prerouting priority raw ; }",
    f"rule ip nic inbound iifname client0 meta l4proto udp meta length gt 1500 counter {action}",
):
    run_tool(f"{namespace.prefix} nft add {command}")
peers = [f"192.0.2.1:{origin.port}" for origin in origins]
router = start_router_in_namespace(network, namespace, "edge", peers)
fetch = network.fetch_name(
    NAME, [router], arguments=["--deadline", DEADLINE_S], prefix=namespace.prefix, timeout_s=DEADLINE_S
)
message_count = int(re.search(r"packets (\d+)", run_tool(f"{namespace.prefix} nft list ruleset"))[1])
require_condition(message_count > 0, "the origins have sent no segmented message")
report_result(
    fetch.sha256 == publish.sha256,
    f"expected 30 MB within {DEADLINE_S} s, got {fetch.format_outcome()}; {message_count} segmented messages",
)
