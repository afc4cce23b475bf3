"""A fetch from an `http://` mirror fails if that redirects to another `http://` URL, as download redirectors
do.

Promise: docs/mirrors.md, any web server or CDN can be a mirror, and `http://` works too.
Trigger: the mirror answers each request with status 302 and the URL of a second server.
Expected: exit 0. CONTROL=1 uses the second server directly.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import hash_file, report_result, require_success
from studio import IS_CONTROL

studio = MirroredNetwork()
source = studio.network.create_source(1_000_000)
studio.require_command("publish", source, "/game/1.0")
require_success(studio.run_mirror())
redirector, server = MirrorServer(), MirrorServer()


def send_redirect(handler):
    handler.send_body(302, headers={"Location": f"{server}{handler.path}"})
    return True


redirector.intercept_request = send_redirect
fetch = studio.run_fetch("/game/1.0", [server if IS_CONTROL else redirector], "output", timeout_s=4)
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)
