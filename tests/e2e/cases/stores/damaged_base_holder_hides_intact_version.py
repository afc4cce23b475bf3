"""Detects this fault: detects this fault: a damaged holder of a base attracts all requests, although
another holder is intact.

Expected: a fetch of /dlc/1 exits 0, because origin 2 has all of it. With CONTROL=1, origin 2 also stores
/game.
"""

import os
from pathlib import Path

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from operations import (
    IS_CONTROL,
    read_tree,
    restart_daemon,
    run_fetch,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)
from origin_support import start_mesh

network = create_network()
origins = network.add_origins(3, {"scrub-interval": 2})
origins[2].settings["prefix"] = ["/dlc", "/game"] if IS_CONTROL else ["/dlc"]
start_mesh(origins)
Path("build").mkdir()
Path("build/assets").write_bytes(network.rng.randbytes(8_000_000))
Path("build/videos").write_bytes(network.rng.randbytes(4_000_000))
require_success(run_studio_command(network.binary, origins[:2], "publish", "build", "/game/1"))
base_path = max((origins[0].store / "content").glob("*.data"), key=lambda path: path.stat().st_size)
Path("build/videos").unlink()
Path("build/expansion").write_bytes(network.rng.randbytes(1_000_000))
require_success(
    run_studio_command(network.binary, origins[:2], "publish", "build", "/dlc/1", "--base", "/game/1")
)
wait_until_ready(*origins)
restart_daemon(origins[0])  # Empties its memory cache.
wait_until_ready(*origins)
stop_daemon(origins[1])
require_success(run_fetch(network.binary, [origins[2]], "/dlc/1", "direct"))
router = network.start_router("edge", origins)
with base_path.open("r+b") as base_file:
    run_tool(f"mount --no-mtab --bind {origins[0].store} {origins[0].store}")
    run_tool(f"mount --no-mtab -o remount,ro,bind {origins[0].store}")
    os.pwrite(base_file.fileno(), b"bit rot", 4_000_000)
    os.fsync(base_file.fileno())
require_condition(
    wait_until(lambda: "is damaged" in origins[0].log_path.read_text(), 10),
    "the scrub did not find the damage",
)
fetch = run_fetch(network.binary, [router], "/dlc/1", "installed", timeout_s=15)
report_result(
    fetch.exit_code == 0 and read_tree("installed") == read_tree("build"),
    f"expected fetch exit 0, got {fetch.format_outcome()}",
)
