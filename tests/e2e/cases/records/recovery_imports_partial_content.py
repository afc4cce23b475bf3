"""Detects this fault: `recover-history` points a channel to a lost name whose files are incomplete on every
origin, although the restored target is intact.

Each backup has the records from before the publish, and the content's files from the middle of its upload.
Expected: the channel is fetchable after the recovery. With CONTROL=1, the files are complete.
"""

import os
import shutil

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from origin_support import back_up_stores, recover_history, wait_until_replicated

CHANNEL = "/game/stable"


def publish_target(name):
    publish = require_success(network.publish_file(network.create_source(1_000_000), name, origins))
    require_success(run_studio_command(network.binary, origins, "channel", "set", CHANNEL, name))
    return publish.result["content_id"]


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
publish_target(f"{NAME}-earlier")
back_up_stores(origins)
content_id = publish_target(NAME)
require_condition(wait_until_replicated(origins, 2), "the origins do not hold both contents")
wait_until_ready(router)
require_success(network.run_command("info", [router], [CHANNEL]))
for origin in origins:
    origin.kill_process()
    for path in origin.store.glob(f"content/{content_id}.*"):
        shutil.copy(path, origin.directory / "backup/content")
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
    if not IS_CONTROL:
        os.truncate(origin.store / f"content/{content_id}.data", 500_000)
for origin in origins:
    origin.start_process()
require_condition(wait_until(lambda: recover_history(origins, "--dry-run")["changes"], 30),
                  "the router has reported no record")
recover_history(origins)
fetch = network.fetch_name(CHANNEL, origins, timeout_s=5)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
