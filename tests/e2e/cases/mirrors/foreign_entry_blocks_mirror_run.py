"""One entry of `content/` that `mirror` may not delete fails every run before it renews or changes any
record.

Promise: docs/mirrors.md, a run renews its records, and fails only "after it has exported all others".
Trigger: the operator has moved `content/` to its own ext4 disk, whose `lost+found` belongs to root, and rolls
a channel back.
Expected: the mirror has the rollback, whatever the exit code is. CONTROL=1 has no `lost+found`.
"""

import os
import shutil
import subprocess

from connectors import MirrorServer
from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, report_result, require_success, run_tool
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

studio = MirroredFile()
studio.require_command("publish", studio.network.create_source(1_000_000), "/game/1.1")
studio.require_command("channel", "set", "/game/stable", "/game/1.1")
require_success(studio.run_mirror())
os.chmod(".", 0o755)
run_tool("chown -R 1000:1000 mirror keys")
if not IS_CONTROL:
    os.mkdir("mirror/content/lost+found", 0o700)
studio.require_command("channel", "set", "/game/stable", VERSION_NAME)
run = subprocess.run(
    [
        "setpriv",
        "--reuid=1000",
        "--regid=1000",
        "--clear-groups",
        shutil.copy(studio.binary, "./rankcast"),
        "mirror",
        "mirror",
        *NETWORK_KEY_ARGUMENTS,
        *TRUST_ARGUMENTS,
        *(f"--origin={origin}" for origin in studio.origins),
    ],
    capture_output=True,
    text=True,
)
fetch = studio.run_fetch("/game/stable", [MirrorServer()], OUTPUT)
report_result(
    studio.is_installed(),
    (
        f"expected {VERSION_NAME}, got {fetch.result.get('name')}; mirror exited {run.returncode} "
        f"({run.stderr.strip()})"
    ),
)
