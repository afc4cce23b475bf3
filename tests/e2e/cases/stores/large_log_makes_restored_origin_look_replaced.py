"""Detects this fault: with a large catalog, the other origins never register a restored origin, so it
takes itself for a replaced store after its next restart.

Expected: after a restart with one other origin, it is not taken for a replaced store, and it votes once the
third has returned. With CONTROL=1, the catalog has 20 names.
"""

import shutil
import time

from harness import create_network, mount_tmpfs, report_result, require_condition, wait_until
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
require_condition(
    wait_until(lambda: "reaches 2 of 3" in restored_origin.get_status()["voting"]["description"]
               or restored_origin.get_status()["voting"]["state"] == "current", 30),
    "the restored origin did not read the log of its peer")
state = restored_origin.get_status()["voting"]["state"]
origins[2].restart_process()
require_condition(wait_until_current(origins, 30), "the origins did not become current after the restart")
origins[2].kill_process()
publish = network.publish_file(network.create_source(1000), "/game/hotfix", origins[:2])
warning_count = restored_origin.log_path.read_text().count("has replaced this one")
report_result(
    state == "intact" and warning_count == 0 and publish.exit_code == 0,
    f"expected the state intact, no warning and publish exit 0; got {state}, {warning_count} warnings and "
    f"{publish.format_outcome()}")
