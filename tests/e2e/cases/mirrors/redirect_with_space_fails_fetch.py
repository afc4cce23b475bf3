"""A fetch fails if the Location of a mirror's redirect has an unencoded space.

Promise: docs/mirrors.md, any web server or CDN can be a mirror, and a console follows redirects.
Trigger: the redirect leads to the directory "game files", as a `return 302` of nginx can send it.
Expected: exit 0. CONTROL=1 encodes the space.
"""

import os

from harness import report_result
from platform_support import IS_CONTROL, BoundMirrorServer, MirroredFile, create_certificate

studio = MirroredFile()
certificate = create_certificate("company", "IP:127.0.0.1")
os.environ["SSL_CERT_FILE"] = str(certificate[0])
server = BoundMirrorServer("127.0.0.1", 8443, certificate=certificate)


def send_redirect(handler):
    if handler.path.startswith("/game%20files/"):
        handler.path = handler.path.removeprefix("/game%20files")
        return False
    directory = "game%20files" if IS_CONTROL else "game files"
    handler.send_body(302, headers={"Location": f"https://127.0.0.1:8443/{directory}{handler.path}"})
    return True


server.intercept_request = send_redirect
fetch = studio.fetch_file("https://127.0.0.1:8443", timeout_s=4)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
