"""A mirror path reports an exhausted budget of 300 kB after it has transferred 1 kB.

Promise (docs/mirrors.md): the settings of a path apply to a mirror as for routers.
Trigger: the remaining budget is below one full generation, and the content has 10 kB.
Expected: exit 0. CONTROL=1 gives the same budget to a router.
"""

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MirroredFile

studio = MirroredFile(size_bytes=10_000)
fetch = studio.fetch_file(f"{studio.router if IS_CONTROL else MirrorServer()},budget=300kB", timeout_s=15)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
