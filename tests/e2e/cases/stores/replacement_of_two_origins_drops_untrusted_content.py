"""Detects this fault: with 2 origins, replacements whose `trust` lacks a key lose all content of that key.

Each origin is replaced in turn by a machine whose configuration omits the partner's key. The first
replacement copies none of the partner's content, but reports a `replication_backlog` of 0 and that it is
ready, so the operator replaces the only holder next.

Expected: after the key is trusted again, the partner's name is fetchable, or the first replacement does not
report that it is ready. With CONTROL=1, the key leaves `trust` on both origins before the first replacement.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import IS_CONTROL, is_ready, replace_disk, run_fetch, run_studio_command, wait_until_ready
from origin_support import list_data_files

PARTNER_NAME = "/partner/game/1.0"


def reload_trust(key_directories):
    for origin in origins:
        origin.reload_trust(key_directories)
    time.sleep(1)


def replace_origin(origin):
    """Returns whether the replacement reports that it is ready."""
    origin.settings["trust"] = ["keys/publisher.pub"]
    replace_disk(origin)
    return wait_until(lambda: is_ready(origin), 8)


network = create_network()
network.generate_keys("partner")
origins = network.start_origins(2, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]})
wait_until_ready(*origins)
network.publish_content(100_000, origins)
require_success(run_studio_command(network.binary, origins, "publish", network.create_source(1_000_000),
                                   PARTNER_NAME, key_directory="partner"))
if IS_CONTROL:
    reload_trust(["keys"])
if not replace_origin(origins[0]):
    report_result(True, "the first replacement does not report that it is ready")
time.sleep(3)
content_count = len(list_data_files(origins[0]))
replace_origin(origins[1])
reload_trust(["keys", "partner"])
fetch = run_fetch(network.binary, origins, PARTNER_NAME, "output", key_directories=["partner"], timeout_s=4)
report_result(fetch.exit_code == 0, f"the first replacement was ready with {content_count} of 2 contents; "
                                    f"expected exit 0, got {fetch.format_outcome()}")
