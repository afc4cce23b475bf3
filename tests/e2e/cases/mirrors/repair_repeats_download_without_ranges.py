"""From a server that ignores ranges, a repair downloads each object again for each damaged generation.

Promise: docs/mirrors.md, a mirror is "any web server"; docs/fetching.md, Resume, a fetch requests only what
differs. RFC 9110, 14.2, lets a server ignore Range.
Trigger: every second generation of a file of 40 MB is damaged, and the server answers with status 200.
Expected: at most 3 times the file's size. CONTROL=1 answers with the ranges.
"""

from connectors import MirrorServer
from harness import report_result, require_success
from platform_support import IS_CONTROL, OUTPUT, MirroredFile

SIZE_BYTES = 40_000_000


def remove_range(handler):
    del handler.headers["Range"]


studio = MirroredFile(SIZE_BYTES)
damaged_bytes = bytearray(studio.source.read_bytes())
for offset in range(0, SIZE_BYTES, 1 << 19):
    damaged_bytes[offset] ^= 1
OUTPUT.write_bytes(damaged_bytes)
server = MirrorServer()
if not IS_CONTROL:
    server.intercept_request = remove_range
received_bytes = require_success(studio.fetch_file(server)).result["paths"][0]["bytes_received"]
report_result(
    studio.is_installed() and received_bytes <= 3 * SIZE_BYTES,
    f"the repair has received {received_bytes / 1e6:.0f} MB for a file of {SIZE_BYTES / 1e6:.0f} MB",
)
