"""Detects this fault: `rankcast_drops_total` stays 0 while the router's interface queue drops its packets.

Expected: `send_buffer_full` has at least the kernel's SndbufErrors. CONTROL=1 uses a queue that does not
overflow.
"""

from pathlib import Path

from crowd import IS_CONTROL, read_metrics
from harness import (
    NAME, ClientNamespace, create_network, report_result, require_condition, require_success, run_tool)

network = create_network()
origins = network.start_origins(2)
network.publish_content(10_000_000, origins)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}", "max-tcp-connections": 0})
console = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
console.configure_interfaces()
limit_bytes = 8_000_000 if IS_CONTROL else 8000
run_tool(f"tc qdisc add dev server0 root tbf rate 50mbit burst 5000 limit {limit_bytes}")
require_success(network.fetch_name(NAME, [f"192.0.2.1:{router.port}"], prefix=console.prefix))
lines = Path("/proc/net/snmp").read_text().splitlines()
names, values = (line.split() for line in lines if line.startswith("Udp:"))
kernel_count = int(values[names.index("SndbufErrors")])
require_condition((kernel_count == 0) == IS_CONTROL, f"the kernel counted {kernel_count} SndbufErrors")
drop_count = read_metrics(router.address)['rankcast_drops_total{reason="send_buffer_full"}']
report_result(drop_count >= kernel_count,
              f"send_buffer_full: expected at least {kernel_count} SndbufErrors, got {drop_count:.0f}")
