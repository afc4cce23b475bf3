"""An IPv6 range in no_proxy applies to routers, but the requests to a mirror in that range go to the proxy.

Promise: docs/proxies.md, no_proxy takes IP addresses and CIDR ranges.
Trigger: no_proxy=fd00::/8, a mirror at fd00::1, and a proxy that refuses connections.
Expected: exit 0. CONTROL=1 lists the address itself.
"""

import os

from harness import report_result, run_tool
from platform_support import IS_CONTROL, BoundMirrorServer, MirroredFile, create_certificate

studio = MirroredFile()
run_tool("ip address add fd00::1/64 dev lo nodad")
certificate = create_certificate("mirror", "IP:fd00::1")
BoundMirrorServer("fd00::1", 8443, certificate=certificate)
os.environ.update(SSL_CERT_FILE=str(certificate[0]), https_proxy="http://127.0.0.1:3128",
                  no_proxy="fd00::1" if IS_CONTROL else "fd00::/8")
fetch = studio.fetch_file("https://[fd00::1]:8443", timeout_s=3)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
