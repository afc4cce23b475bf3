"""A fetch fails if a cache answers each range with the whole blocks that contain it, and blames the content.

Promise: docs/mirrors.md, a mirror is "any web server, object store or CDN". By RFC 9110, 15.3.7, the
Content-Range of a response with status 206 says what it contains, and a client must read it.
Trigger: the server extends each range to multiples of 1 MiB.
Expected: exit 0. CONTROL=1 sends the exact ranges.
"""

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MirroredFile, parse_range, send_range

BLOCK_BYTES = 1 if IS_CONTROL else 1 << 20


def send_whole_blocks(handler):
    if requested_range := parse_range(handler):
        start, end = requested_range
        send_range(handler, start - start % BLOCK_BYTES, end + -end % BLOCK_BYTES)
    return requested_range is not None


studio = MirroredFile(5_000_000)
server = MirrorServer()
server.intercept_request = send_whole_blocks
fetch = studio.fetch_file(server)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
