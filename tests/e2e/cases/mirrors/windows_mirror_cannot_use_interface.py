"""On Windows, a mirror path with `interface=NAME` or `interface=all` never connects.

Promise: docs/mirrors.md: "The other settings of a path apply as for routers". docs/platforms.md lists
`interface=NAME` for Windows.
Trigger: the launcher binds its router and its mirror to one adapter, and the router is down.
Expected: the mirror supplies the file. With CONTROL=1, its path has the adapter's address as `source`. Needs
`scripts/cross-build windows-x86_64`.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import NAME, report_result, require_success
from launcher_support import remove_proxy_variables
from operations import IS_CONTROL
from wine_client import WindowsClient

remove_proxy_variables()
studio = MirroredNetwork()
windows = WindowsClient()
studio.require_command("publish", studio.network.create_source(500_000), NAME)
require_success(studio.run_mirror())
router_path = f"{studio.router},interface=lo,pinned"
require_success(windows.fetch_name(NAME, router_path, "from-router"))
studio.router.kill_process()
mirror_path = f"{MirrorServer()},{'source=127.0.0.1' if IS_CONTROL else 'interface=lo'}"
fetch = windows.fetch_name(NAME, router_path, "output", "--via", mirror_path)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
