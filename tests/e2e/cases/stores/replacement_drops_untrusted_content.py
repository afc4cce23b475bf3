"""Detects this fault: replacing the disks one at a time loses every content whose publisher key is out of
`trust` meanwhile.

Expected: the partner's name is fetchable, or a replacement does not report that it is ready. With
CONTROL=1, the key is trusted again before the replacements.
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


network = create_network()
network.generate_keys("partner")
origins = network.start_origins(3, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]})
wait_until_ready(*origins)
network.publish_content(100_000, origins)
require_success(
    run_studio_command(
        network.binary,
        origins,
        "publish",
        network.create_source(1_000_000),
        PARTNER_NAME,
        key_directory="partner",
    )
)
reload_trust(["keys"])
if IS_CONTROL:
    reload_trust(["keys", "partner"])
for origin in origins:
    replace_disk(origin)
    if not wait_until(lambda: is_ready(origin), 10):
        report_result(True, f"the replacement of {origin.label} does not report that it is ready")
    time.sleep(2)
reload_trust(["keys", "partner"])
fetch = run_fetch(network.binary, origins, PARTNER_NAME, "output", key_directories=["partner"], timeout_s=5)
report_result(
    fetch.exit_code == 0,
    (
        "expected 2 contents per origin and exit 0, got "
        f"{[len(list_data_files(origin)) for origin in origins]} and {fetch.format_outcome()}"
    ),
)
