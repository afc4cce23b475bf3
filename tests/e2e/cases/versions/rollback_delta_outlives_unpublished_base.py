"""Detects this fault: the deleted files of an unpublished base are published again, inside the rollback
delta of a publish that is still running.

Expected: the delta is not found after both commands. With CONTROL=1, the unpublish waits for the end of
the publish.
"""

import hashlib
import hmac
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (
    PUBLISHER_ARGUMENTS,
    create_network,
    report_result,
    require_condition,
    require_success,
    wait_until,
)
from builds import create_build, fetch_build, publish_build, run_rankcast


def compute_hmac(key, message):
    return hmac.digest(key, message, "sha256")


network = create_network()
origins = network.start_origins(4)
router = network.start_router("edge", origins)
links = [network.add_link(origin, 8, 20) for origin in origins[:2]]
create_build(network, "v2", 3, 1_000_000)
shutil.copytree("v2", "v1")
withdrawn_bytes = network.rng.randbytes(4_000_000)
Path("v1/withdrawn.pak").write_bytes(withdrawn_bytes)
base_content_id = publish_build(network, "v1", "/game/1", origins).result["content_id"]
publish = network.start_command(
    "publish", links, ["v2", "/game/2", "--base", "/game/1", "--quiet", *PUBLISHER_ARGUMENTS], timeout_s=30
)
require_condition(
    wait_until(lambda: run_rankcast(network, "info", "/game/2", "--via", router).exit_code == 0, 60),
    "/game/2 is not published",
)
if os.environ.get("CONTROL") == "1":
    publish.process.wait()
unpublish = require_success(network.unpublish_name("/game/1", origins))
require_success(publish.wait_for_exit())
time.sleep(3)
require_success(network.purge_uploads(origins))

# docs/tree-format.md, "Rollback deltas": the name and the key follow from the index of /game/2, which every
# console stores.
require_success(fetch_build(network, "/game/2", router, "game"))
version_hash = hashlib.sha256(Path("game.rankcast/index").read_bytes()).digest()
delta_name = (
    f"/game/1/.rankcast/{base_content_id}/{compute_hmac(version_hash, b'rankcast rollback name')[:16].hex()}"
)
fetch = fetch_build(network, delta_name, router, "delta")
is_readable = False
if fetch.exit_code == 0:
    delta = Path("delta").read_bytes()
    key = compute_hmac(
        compute_hmac(compute_hmac(version_hash, b"rankcast rollback key"), bytes(32)),
        b"rankcast frame cipher",
    )
    first_frame = subprocess.run(
        ["openssl", "enc", "-d", "-aes-256-ctr", "-K", key.hex(), "-iv", delta[:16].hex()],
        input=delta[16:],
        capture_output=True,
    ).stdout
    is_readable = withdrawn_bytes[1000:1064] in first_frame
report_result(
    fetch.exit_code == 4,
    (
        f"fetch of the rollback delta: exit {fetch.exit_code}, {fetch.result.get('size_bytes', 0)} bytes; it"
        f" reveals the withdrawn file: {is_readable}; warnings:"
        f" {(unpublish.stderr + publish.stderr).strip() or 'none'}"
    ),
)
