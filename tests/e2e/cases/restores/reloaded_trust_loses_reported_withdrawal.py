"""Detects this fault: an origin discards a router's report whose key it does not trust, and the router does
not repeat it after the key is trusted. `recover-history` then publishes a withdrawn build again, and releases
a postponed one at its old time.

Promise: docs/recovery-guide.md: a router's unpublish or release time is imported (docs/deployment.md: a
reload applies `trust`).
Trigger: after the backup, a second publisher key is added, and signs an unpublish and a postponement. The
origins' hosts are restored with their configuration. The operator adds the key again, reloads, and recovers.
Expected: the withdrawn name exits 4, and the postponed one exits 5 after its old release time. With
CONTROL=1, the key is added before the origins start.
"""

import time

from harness import report_result, require_trigger
from operations import IS_CONTROL
from recovery_support import REPORT_DELAY_S, RestoreStudio
from studio import format_time

WITHDRAWN, POSTPONED = "/game/1.0", "/game/2.0"

studio = RestoreStudio(key_directories=("keys", "new-keys"))
studio.publish_file(WITHDRAWN)
studio.publish_file(POSTPONED, "--embargo")
old_release_time = time.time() + 18
studio.require_command("release", POSTPONED, "--at", format_time(old_release_time))
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN, key_directories=["new-keys"])
studio.require_command(
    "release", POSTPONED, "--at", format_time(time.time() + 86_400), key_directories=["new-keys"]
)
studio.wait_for_replication()

if not IS_CONTROL:
    for origin in studio.origins:
        origin.settings["trust"] = ["keys/publisher.pub"]
studio.restore_stores()
for origin in studio.origins:
    origin.reload_trust(studio.key_directories)
time.sleep(REPORT_DELAY_S)
outcomes = studio.recover_history()
require_trigger(time.time() < old_release_time, "the recovery ended after the old release time")
time.sleep(old_release_time + 2 - time.time())
results = [studio.resolve_name(WITHDRAWN), studio.resolve_name(POSTPONED)]
report_result(
    results == ["exit 4", "exit 5"],
    (
        f"expected exit 4 for {WITHDRAWN} and exit 5 for {POSTPONED}, got {results}; the command listed"
        f" {outcomes}"
    ),
)
