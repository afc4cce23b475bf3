"""A mirror never delivers if the lookup of its name takes 10 s, although the lookup succeeds.

Promise: docs/mirrors.md, a fetch uses its mirror, whose path works like a router's.
Trigger: the name server drops AAAA queries, as some home routers do. glibc then returns the A record after 15
s.
Expected: exit 0 within the default timeout. CONTROL=1 fetches from a router with the same name and name
server.
"""

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MIRROR_HOST, DnsServer, MirroredFile

studio = MirroredFile()
DnsServer("127.0.0.1", drops_aaaa_queries=True)
mirror_url = f"http://{MIRROR_HOST}:{MirrorServer().server_address[1]}"
fetch = studio.fetch_file(f"{MIRROR_HOST}:{studio.router.port}" if IS_CONTROL else mirror_url, timeout_s=60)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
