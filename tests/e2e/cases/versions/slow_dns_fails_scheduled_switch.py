"""Detects this fault: `channel set --at-release` exits 2 if the DNS lookup of its
second origin is slow.

Expected: the command needs two origins, so it waits for the lookup as `publish` does, and exits 0.
CONTROL=1 lets DNS answer at once.
"""

import socket
import threading
from pathlib import Path

from harness import mount_hosts_file, report_result, run_tool
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree

LOOKUP_TIME_S = 0 if IS_CONTROL else 2.5
A_RECORD = bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001")


def serve_dns(listener):
    while True:
        query, address = listener.recvfrom(512)
        question_end = query.index(0, 12) + 5
        question = query[12:question_end]
        answer = A_RECORD if question[-4:-2] == b"\0\1" else b""
        header = query[:2] + bytes([0x81, 0x80, 0, 1, 0, int(bool(answer)), 0, 0, 0, 0])
        threading.Timer(LOOKUP_TIME_S, listener.sendto, (header + question + answer, address)).start()


studio = Studio(2)
mount_hosts_file("127.0.0.1 first.test\n")
Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
run_tool("mount --no-mtab --bind resolv.conf /etc/resolv.conf")
dns_socket = socket.socket(type=socket.SOCK_DGRAM)
dns_socket.bind(("127.0.0.1", 53))
threading.Thread(target=serve_dns, args=(dns_socket,), daemon=True).start()

addresses = [f"first.test:{studio.origins[0].port}", f"second.test:{studio.origins[1].port}"]
source = write_tree("source", {"game": generate_bytes(1)})
studio.require_command("publish", source, get_name("2.0"), "--embargo", origins=addresses)
change = studio.run_command(
    "channel", "set", get_name("stable"), get_name("2.0"), "--at-release", origins=addresses
)
report_result(change.exit_code == 0, f"channel set --at-release: {change.format_outcome()}")
