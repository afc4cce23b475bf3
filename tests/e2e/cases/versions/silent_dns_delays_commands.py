"""Detects this fault: commands wait for every DNS lookup, outside their `--timeout`.

Expected: while the DNS server drops all queries, `publish`, `channel set` and `info` succeed through their
numeric addresses, and `list` with only a DNS name exits 3, all before the lookups end after 30 s. CONTROL=1
lets the DNS server refuse the queries at once.
"""

import os
import socket
from pathlib import Path

from harness import NAME, create_network, report_result, run_tool
from operations import run_rankcast, run_studio_command

LOOKUP_TIME_S = 30

network = create_network()
origins = network.start_origins(2)
Path("resolv.conf").write_text(f"nameserver 127.0.0.1\noptions timeout:{LOOKUP_TIME_S} attempts:1\n")
run_tool("mount --no-mtab --bind resolv.conf /etc/resolv.conf")
if os.environ.get("CONTROL") != "1":
    dns_socket = socket.socket(type=socket.SOCK_DGRAM)
    dns_socket.bind(("127.0.0.1", 53))

named_arguments = ["--origin", f"origin.test:{origins[0].port}"]
commands = [
    run_studio_command(
        network.binary, origins, "publish", network.create_source(1000), NAME, *named_arguments
    ),
    run_studio_command(network.binary, origins, "channel", "set", "/game/stable", NAME, *named_arguments),
    run_rankcast(network.binary, "info", NAME, *named_arguments, "--via", origins[0]),
    run_rankcast(network.binary, "list", *named_arguments, "--timeout", 1),
]
report_result(
    [command.exit_code for command in commands] == [0, 0, 0, 3]
    and all(command.elapsed_s < LOOKUP_TIME_S - 5 for command in commands),
    "; ".join(command.format_outcome() for command in commands),
)
