"""Detects this fault: beside one intact store that has missed changes, restored origins skip to a new epoch
by themselves, although a router has reported later records. They release a postponed version at once, and
serve a withdrawn one. The router then forgets its records, so the guide's later `recover-history` imports
nothing.

Promise: docs/guarantees.md: an embargo never ends early, not even after a missed postponement
(docs/recovery-guide.md: "If that store had missed changes, mark all stores as restored, and recover").
The manual documents the loss, but it leaks a build that a connected router shows to be under embargo.
Trigger: one of three origins is down during a postponement and an unpublish. The other two are restored from
their backups, and all three start after the old release time. The operator then marks the stores, and
recovers.
Expected: the postponed name is never public, and the withdrawn one exits 4 in the end. With CONTROL=1, the
third store is restored too.
"""

import shutil
import time

from harness import report_result, require_trigger
from operations import IS_CONTROL, stop_daemon
from recovery_support import RestoreStudio
from studio import format_time

WITHDRAWN, POSTPONED = "/game/1.0", "/game/2.0"

studio = RestoreStudio()
*restored_origins, survivor = studio.origins
studio.publish_file(WITHDRAWN)
studio.publish_file(POSTPONED, "--embargo")
old_release_time = time.time() + 10
studio.require_command("release", POSTPONED, "--at", format_time(old_release_time))
studio.back_up_stores()
stop_daemon(survivor)
studio.require_command(
    "release", POSTPONED, "--at", format_time(time.time() + 86_400), origins=restored_origins
)
studio.require_command("unpublish", WITHDRAWN, origins=restored_origins)
studio.wait_for_replication()
require_trigger(time.time() < old_release_time, "the postponement ended after the old release time")

studio.stop_origins()
for origin in studio.origins if IS_CONTROL else restored_origins:
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
time.sleep(max(0, old_release_time - time.time()))
studio.start_origins()
time.sleep(4)
early_result = studio.resolve_name(POSTPONED)

studio.stop_origins()
for origin in studio.origins:
    shutil.rmtree(origin.store / "fingerprint")
studio.start_origins()
outcomes = studio.recover_history()
results = [studio.resolve_name(POSTPONED), studio.resolve_name(WITHDRAWN)]
report_result(
    early_result != POSTPONED and results == ["exit 5", "exit 4"],
    (
        f"{POSTPONED} had {early_result} before the recovery; expected exit 5 for it and exit 4 for"
        f" {WITHDRAWN} afterwards, got {results}; the command listed {outcomes}"
    ),
)
