"""Under a low rate limit, a mirror that is down takes every turn from the working mirror after it.

Promise (docs/mirrors.md): several mirrors work at once; (docs/guarantees.md, P4) a fetch with a live path
finishes.
Trigger: --rate-limit 100kbit/s, and the first of two mirrors is down.
Expected: exit 0. CONTROL=1 lists the working mirror first.
"""

from connectors import UNUSED_ADDRESS, MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

studio = MirroredFile(size_bytes=500_000)
paths = [f"http://{UNUSED_ADDRESS}", MirrorServer()]
fetch = studio.run_fetch(VERSION_NAME, paths[::-1] if IS_CONTROL else paths, OUTPUT, "--rate-limit=100kbit/s",
                         timeout_s=60)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
