"""`mirror` exits 0 and keeps an object with a flipped bit, so no console can fetch that name from the mirror.

Promise: docs/mirrors.md, a run exports each released name (Limits lists this fault).
Trigger: one bit of an object changes on the mirror's disk, and `mirror` runs again. If the fix needs an
option, pass it in REPAIR_ARGUMENTS.
Expected: the fetch succeeds. CONTROL=1 truncates the object instead.
"""

import os
from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import flip_bit, hash_file, report_result, require_success
from studio import IS_CONTROL

REPAIR_ARGUMENTS = []

studio = MirroredNetwork()
source = studio.network.create_source(1_000_000)
studio.require_command("publish", source, "/game/1.0")
require_success(studio.run_mirror())
object_path = max(Path("mirror/content").glob("*/*"), key=lambda path: path.stat().st_size)
if IS_CONTROL:
    os.truncate(object_path, 500_000)
else:
    flip_bit(object_path, 500_000)
mirror = studio.run_mirror(*REPAIR_ARGUMENTS)
fetch = studio.run_fetch("/game/1.0", [MirrorServer()], "output", timeout_s=4)
report_result(
    hash_file(Path("output")) == hash_file(source),
    f"`mirror` exited {mirror.exit_code}; expected a fetch with exit 0, got {fetch.format_outcome()}",
)
