"""One status 403 for the object of a rollback delta makes a rollback download the changed files whole.

Promise: docs/updates.md and docs/mirrors.md, an update uses the rollback deltas, which a mirror has.
Trigger: the CDN's rate limiter refuses the first request for each small object once.
Expected: the rollback downloads under a quarter of the version. CONTROL=1 refuses them with status 503.
"""

import random
from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success
from platform_support import IS_CONTROL, OUTPUT
from tree_network import list_wrong_files, write_tree

SIZE_BYTES = 40_000_000
STATEMENT_ARGUMENTS = ["--product", "game", "--component", "base"]
refused_paths = set()


def refuse_first_request(handler):
    path = Path("mirror", handler.path.lstrip("/"))
    if (
        "content" not in path.parts
        or path in refused_paths
        or not path.is_file()
        or path.stat().st_size > 100_000
    ):
        return False
    refused_paths.add(path)
    handler.send_body(503 if IS_CONTROL else 403)
    return True


studio = MirroredNetwork()
old_files = {"data.pak": random.Random(1).randbytes(SIZE_BYTES)}
new_bytes = bytearray(old_files["data.pak"])
for offset in range(0, SIZE_BYTES, 1 << 16):
    new_bytes[offset] ^= 1
studio.require_command("publish", write_tree("1.0", old_files), "/game/1.0", *STATEMENT_ARGUMENTS)
studio.require_command(
    "publish",
    write_tree("1.1", {"data.pak": new_bytes}),
    "/game/1.1",
    "--base",
    "/game/1.0",
    *STATEMENT_ARGUMENTS,
)
require_success(studio.run_mirror())
server = MirrorServer()
require_success(studio.run_fetch("/game/1.1", [server], OUTPUT))
server.intercept_request = refuse_first_request
mirror_bytes = require_success(studio.run_fetch("/game/1.0", [server], OUTPUT)).result["mirror_bytes"]
report_result(
    not list_wrong_files(OUTPUT, old_files) and mirror_bytes < SIZE_BYTES / 4,
    f"after {len(refused_paths)} refused requests, the rollback has downloaded {mirror_bytes / 1e6:.2f} MB",
)
