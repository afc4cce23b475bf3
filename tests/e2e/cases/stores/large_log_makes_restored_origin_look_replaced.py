"""Detects this fault: with a large catalog, the other origins never register a restored origin, so it
cannot vote after its next restart.

Expected: a publish with two intact origins of three exits 0. With CONTROL=1, the catalog has 20 names.
"""

import shutil
import time

from harness import create_network, mount_tmpfs, report_result, require_condition
from origin_support import IS_CONTROL, publish_small_names, start_mesh, wait_until_current

network = create_network()
origins = network.add_origins(3)
for origin in origins:
    mount_tmpfs(origin.directory, 64 << 20)
start_mesh(origins)
publish_small_names(network, origins, 20 if IS_CONTROL else 500)
for index, origin in enumerate(origins):
    origin.kill_process()
    origin.settings["peer"] = []
    for peer in origins[:index]:
        network.connect_daemons(origin, peer, mbps=1000, rtt_ms=250)
for origin in origins:
    origin.start_process()
require_condition(wait_until_current(origins, 20), "the origins did not become current over the long links")

restored_origin = origins[0]
restored_origin.kill_process()
shutil.copytree(restored_origin.store, "backup")
shutil.rmtree(restored_origin.store)
shutil.copytree("backup", restored_origin.store)
time.sleep(3)
restored_origin.start_process()
require_condition(wait_until_current(origins, 20), "the restored origin did not become current")
time.sleep(5)

for origin in origins:
    origin.process.kill()
for origin in origins[:2]:
    origin.restart_process()
wait_until_current(origins[:2], 15)
publish = network.publish_file(network.create_source(1000), "/game/hotfix", origins[:2])
print(
    restored_origin.get_status()["voting"],
    restored_origin.log_path.read_text().count("has replaced this one"),
)
report_result(publish.exit_code == 0, f"expected publish exit 0, got {publish.format_outcome()}")
