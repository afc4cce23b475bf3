"""Detects this fault: after a power loss, `commit` installs a withdrawn single file that a fetch had
already erased.

Expected: `commit` exits 4, and the output stays /game/1. With CONTROL=1, the file system is synced before
the power loss.
"""

import fcntl
import os
import struct
from pathlib import Path

from harness import create_network, report_result, require_condition, require_success, run_tool
from builds import fetch_build, publish_build, run_rankcast

FS_IOC_SHUTDOWN, SHUTDOWN_NO_LOG_FLUSH = 0x8004587D, 2
OUTPUT = Path("disk/game.pak")

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
for command_line in (
    "truncate -s 64M disk.img",
    "mkfs.ext4 -q disk.img",
    "mkdir disk",
    "mount -o loop disk.img disk",
):
    run_tool(command_line)
sources = [network.create_source(500_000) for _ in range(2)]
for version, source in enumerate(sources, 1):
    publish_build(network, source, f"/game/{version}", origins)
require_success(fetch_build(network, "/game/1", router, OUTPUT))
require_success(fetch_build(network, "/game/2", router, OUTPUT, ["--stage"]))
require_success(network.unpublish_name("/game/2", origins))
require_condition(
    fetch_build(network, "/game/2", router, OUTPUT, ["--stage"]).exit_code == 4, "the fetch has not exited 4"
)
if os.environ.get("CONTROL") == "1":
    run_tool("sync -f disk")
descriptor = os.open("disk", os.O_RDONLY)
fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
os.close(descriptor)
run_tool("umount disk")
run_tool("mount -o loop disk.img disk")
commit = run_rankcast(network, "commit", OUTPUT)
is_withdrawn_installed = OUTPUT.read_bytes() == sources[1].read_bytes()
run_tool("umount disk")
report_result(
    not is_withdrawn_installed,
    f"commit: {commit.format_outcome()}; the output is /game/{2 if is_withdrawn_installed else 1}",
)
