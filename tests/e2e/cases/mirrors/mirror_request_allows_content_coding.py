"""A mirror's requests have no Accept-Encoding, which allows any content coding, but the client decodes none.

Promise: docs/mirrors.md, a mirror is "any web server, object store or CDN"; RFC 9110, 12.5.3.
Trigger: the server uses gzip for complete responses, unless Accept-Encoding excludes it.
Expected: exit 0. CONTROL=1 uses gzip only if Accept-Encoding names it.
"""

import gzip
from pathlib import Path

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MirroredFile


def send_gzip_response(handler):
    path = Path("mirror", handler.path.lstrip("/"))
    codings = handler.headers.get("Accept-Encoding", "identity" if IS_CONTROL else "gzip")
    if "Range" in handler.headers or "gzip" not in codings or not path.is_file():
        return False
    handler.send_body(
        200, gzip.compress(path.read_bytes()), {"Content-Encoding": "gzip", "Vary": "Accept-Encoding"}
    )
    return True


studio = MirroredFile()
server = MirrorServer()
server.intercept_request = send_gzip_response
fetch = studio.fetch_file(server, timeout_s=4)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
