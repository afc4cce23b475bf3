"""Detects this fault: while the DNS server does not answer, a path does not use its numeric router
address.

Expected: the fetch completes through the numeric address at once, and `info` and `verify`, which get both
as `--via`, end within their `--timeout`. CONTROL=1 lets the DNS server refuse the queries at once.
"""

import os
import socket
from pathlib import Path

from harness import NAME, TRUST_ARGUMENTS, create_network, report_result, run_tool

MAX_ELAPSED_S = 3

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
router = network.start_router("edge", origins)

Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
run_tool("mount --no-mtab --bind resolv.conf /etc/resolv.conf")
if os.environ.get("CONTROL") != "1":
    dns_socket = socket.socket(type=socket.SOCK_DGRAM)
    dns_socket.bind(("127.0.0.1", 53))

named_address = f"edge.test:{router.port}"
fetch = network.fetch_name(NAME, [f"{router},{named_address}"], timeout_s=8)
print("fetch:", fetch.format_outcome())
verify = network.run_command(
    "verify", [router, named_address], [publish.file_path, NAME, *TRUST_ARGUMENTS], timeout_s=MAX_ELAPSED_S
)
print("verify:", verify.format_outcome())
report_result(
    fetch.sha256 == publish.sha256 and fetch.elapsed_s < MAX_ELAPSED_S,
    (
        f"expected exit 0 within {MAX_ELAPSED_S} s, got exit {fetch.exit_code} after {fetch.elapsed_s:.1f} s;"
        f" verify --timeout {MAX_ELAPSED_S} exits {verify.exit_code} after {verify.elapsed_s:.1f} s"
    ),
)
