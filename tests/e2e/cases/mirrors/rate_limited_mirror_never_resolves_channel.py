"""A channel never resolves on a mirror that limits the request rate without a burst, although the target's
name does.

Promise: docs/mirrors.md, the mirror supplies the record; P4, a fetch with a live path finishes.
Trigger: nginx has `limit_req` with 20 requests per second. It refuses the target's record, which follows the
channel's at once, and each retry starts with the channel again.
Expected: exit 0. CONTROL=1 fetches the target by its name.
"""

from pathlib import Path

from connectors import MirroredNetwork, start_nginx
from harness import hash_file, report_result, require_success
from studio import IS_CONTROL

studio = MirroredNetwork()
source = studio.network.create_source(1_000_000)
studio.require_command("publish", source, "/game/1.0")
studio.require_command("channel", "set", "/game/stable", "/game/1.0")
require_success(studio.run_mirror())
start_nginx(
    studio.binary,
    "web",
    f"""
    limit_req_zone $binary_remote_addr zone=requests:1m rate=20r/s;
    server {{ listen 127.0.0.1:80; root {Path("mirror").absolute()};
              limit_req zone=requests; limit_req_status 429; }}""",
)
fetch = studio.run_fetch(
    "/game/1.0" if IS_CONTROL else "/game/stable", ["http://127.0.0.1"], "output", timeout_s=20
)
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)
