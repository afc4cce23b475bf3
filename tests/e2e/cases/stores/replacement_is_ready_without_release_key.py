"""Detects this fault: a replaced origin is ready before it has the release keys, so replacing all disks
in turn loses them.

Expected: `release` exits 0, because the key survives the replacement of every disk in turn. CONTROL=1
waits 2 s longer after each replacement.
"""

import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, replace_disk, run_studio_command, wait_until_ready
from studio import generate_bytes, get_name, write_tree

ROUND_COUNT = 3

network = create_network()
origins = network.add_origins(2)
router = network.start_router("parent", [])
for origin in origins:
    network.connect_daemons(origin, router, 100, 20)
    origin.start_process()
wait_until_ready(*origins)
name = get_name("2.0")
source = write_tree("source", {"game": generate_bytes(1)})
require_success(run_studio_command(network.binary, origins, "publish", source, name, "--embargo"))
for origin in origins * ROUND_COUNT:
    replace_disk(origin)
    wait_until_ready(*origins)
    if IS_CONTROL:
        time.sleep(2)
time.sleep(2)
release = run_studio_command(network.binary, origins, "release", name)
report_result(release.exit_code == 0, f"release: {release.format_outcome()}")
