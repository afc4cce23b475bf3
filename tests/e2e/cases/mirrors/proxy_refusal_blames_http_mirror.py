"""If the proxy refuses an `http://` mirror with status 403, the fetch says that the mirror lacks the name.

Promise: docs/proxies.md, "A path's problem names the proxy".
Trigger: the proxy's access list denies the mirror's host.
Expected: the error has the proxy's address. CONTROL=1 uses an `https://` mirror.
"""

from harness import report_result
from platform_support import IS_CONTROL, MIRROR_HOST, MirroredFile, start_proxy

studio = MirroredFile()
start_proxy("127.0.0.1", 3128, status=403)
fetch = studio.fetch_file(
    f"{'https' if IS_CONTROL else 'http'}://{MIRROR_HOST}", "--proxy", "127.0.0.1:3128", timeout_s=2
)
report_result("127.0.0.1:3128" in fetch.stderr, f"expected the proxy's address in {fetch.format_outcome()}")
