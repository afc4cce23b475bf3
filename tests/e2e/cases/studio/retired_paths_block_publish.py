"""A version of one file cannot be published with --base, because earlier versions had over 2,000,000 other
paths.

Promise: docs/updates.md limits the entries of a version to 2,000,000, and states no limit on those of its
history.
Trigger: two builds have 1,000,100 files each, under different directory names. Eight builds of 250,000 files
with hashed names are equivalent. The third build has one file.
Expected: its publish exits 0.

With CONTROL=1, the builds have 10,000 files.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import os
from pathlib import Path

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_publish, start_origins_in_memory
from trees import create_tree

FILE_COUNT = 10_000 if IS_CONTROL else 1_000_100

network = create_network()
origins = start_origins_in_memory(network, 2)
source = create_memory_directory("source", 1 << 30)
Path(source, "build1").mkdir()
Path(source, "empty").touch()
for index in range(FILE_COUNT):
    os.link("source/empty", f"source/build1/{index}")
require_success(measure_publish(network, origins, source, "/game/1"))
Path(source, "build1").rename(source / "build2")
require_success(measure_publish(network, origins, source, "/game/2", "--base=/game/1"))
publish = measure_publish(
    network, origins, create_tree("packed", {"game.pak": b"3"}), "/game/3", "--base=/game/2"
)
report_result(publish.exit_code == 0, f"expected exit 0, got {publish.format_outcome()}")
