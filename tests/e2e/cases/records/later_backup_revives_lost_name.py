"""Detects this fault: after a restore of all origins and its recovery, the restore of one origin from a later
backup of the lost period publishes a lost name again.

Expected: the name stays absent (exit 4). With CONTROL=1, that origin gets an empty store instead.
"""

import shutil
import time

from harness import NAME, create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, stop_daemon, wait_until_ready
from origin_support import back_up_stores, restore_stores, wait_until_replicated

network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
require_success(network.publish_file(network.create_source(1000), f"{NAME}-earlier", origins))
back_up_stores(origins)
network.publish_content(1000, origins)
require_condition(wait_until_replicated(origins, 2), "the origins did not copy the content")
stop_daemon(origins[0])
shutil.copytree(origins[0].store, "later-backup")
origins[0].start_process()
restore_stores(origins)
require_condition(network.fetch_name(NAME, origins).exit_code == 4, "the restore has not lost the name")

stop_daemon(origins[0])
shutil.rmtree(origins[0].store)
if not IS_CONTROL:
    shutil.copytree("later-backup", origins[0].store)
origins[0].start_process()
wait_until_ready(*origins)
time.sleep(1)
fetch = network.fetch_name(NAME, origins)
report_result(fetch.exit_code == 4, f"expected exit 4, got {fetch.format_outcome()}")
