"""A fetch whose only path is a mirror on a missing interface waits for its timeout, and exits 3 instead of 2.

Promise: docs/fetching.md, Paths and docs/mirrors.md, "if no path has its interface or source address at the
start, the exit code is 2".
Trigger: interface=eth9, and then source=192.0.2.9.
Expected: exit 2 for both. CONTROL=1 uses a router.
"""

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MirroredFile

studio = MirroredFile()
address = studio.router if IS_CONTROL else MirrorServer()
exit_codes = [
    studio.fetch_file(f"{address},{field}", timeout_s=2).exit_code
    for field in ("interface=eth9", "source=192.0.2.9")
]
report_result(exit_codes == [2, 2], f"expected the exit codes [2, 2], got {exit_codes}")
