"""Behind a proxy, `info`, `list` and `verify` wait for the resolver's timeout, whatever --timeout is.

Promise (docs/proxies.md): if the console cannot resolve a router's name within 0.5 s, it leaves that to the
proxy.
Trigger: a firewall drops DNS queries. The resolver fails after 150 s here, and by default after 10 s for
each router.
Expected: `info` exits 0 before the resolver fails. CONTROL=1 runs `fetch` instead.
"""

import socket
from pathlib import Path

from harness import TRUST_ARGUMENTS, report_result, run_tool
from operations import start_rankcast
from platform_support import IS_CONTROL, VERSION_NAME, MirroredFile, start_proxy

studio = MirroredFile()
silent_name_server = socket.socket(type=socket.SOCK_DGRAM)
silent_name_server.bind(("127.0.0.53", 53))
for file_name, text in {"resolv.conf": "nameserver 127.0.0.53\noptions timeout:30 attempts:5\n",
                        "nsswitch.conf": "hosts: files dns\n"}.items():
    Path(file_name).write_text(text)
    run_tool(f"mount --no-mtab --bind {file_name} /etc/{file_name}")
start_proxy("127.0.0.1", 3128)
command = start_rankcast(
    studio.binary, "fetch" if IS_CONTROL else "info", VERSION_NAME, *TRUST_ARGUMENTS, "--timeout=20",
    f"--via=edge.example:{studio.router.port}", "--proxy=127.0.0.1:3128").wait_for_exit(kill_after_s=40)
report_result(command.exit_code == 0, f"expected exit 0, got {command.format_outcome()}")
