"""Detects this fault: a replacement reports that it is ready while its only neighbor is still copying the
content of an untrusted key, so the next replacement loses that content.

The origins form a chain, and each is replaced in turn by a machine whose `trust` lacks the partner's key.
The middle one is first, and copies nothing, because two others hold the content. The second replacement
takes the middle one's refusal as final, although the third origin has the content.

Expected: after the key is trusted again, the partner's name is fetchable, or a replacement does not report
that it is ready. With CONTROL=1, the origins form a full mesh.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import (IS_CONTROL, get_status, is_ready, replace_disk, run_fetch, run_studio_command,
                        wait_until_ready)

PARTNER_NAME = "/partner/game/1.0"

network = create_network()
network.generate_keys("partner")
origins = middle, near, distant = network.add_origins(
    3, {"trust": ["keys/publisher.pub", "partner/publisher.pub"]})
near.settings["peer"] = [middle.address]
for peer in [middle, near] if IS_CONTROL else [middle]:
    network.connect_daemons(peer, distant, 20, 20)
for origin in origins:
    origin.start_process()
wait_until_ready(*origins)
network.publish_content(1000, origins)
require_success(run_studio_command(network.binary, origins, "publish", network.create_source(20_000_000),
                                   PARTNER_NAME, key_directory="partner"))
wait_until_ready(*origins)
for origin in origins:
    origin.settings["trust"] = ["keys/publisher.pub"]
    start_time = time.monotonic()
    replace_disk(origin)
    if not wait_until(lambda: is_ready(origin), 15):
        report_result(True, f"the replacement of {origin.label} does not report that it is ready")
    print(f"{origin.label} is ready after {time.monotonic() - start_time:.1f} s; backlogs:",
          [get_status(other)["store"]["replication_backlog"] for other in origins])
for origin in origins:
    origin.reload_trust(["keys", "partner"])
time.sleep(1)
fetch = run_fetch(network.binary, origins, PARTNER_NAME, "output", key_directories=["partner"], timeout_s=4)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
