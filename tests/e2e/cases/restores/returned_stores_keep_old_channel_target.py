"""Intact stores return after a recovery on empty volumes; a router then ignores acknowledged changes of a
channel.

Promise: docs/guarantees.md: a change takes effect when a majority has stored it.
Trigger: all origins start without their volumes, and show `recovering`. The operator runs `recover-history`,
and repeats the last publish and `channel set`. Then the volumes are mounted again, and the studio ships 2.0.
Expected: the origins refuse changes until another `recover-history`, or the router resolves the channel to
2.0. With CONTROL=1, the volumes return before the first recovery.
"""

import shutil
import time

from harness import report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "2.0"))

studio = RestoreStudio()
source = studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.wait_for_replication()

studio.stop_origins()
for origin in studio.origins:
    origin.store.rename(origin.directory / "volume")
studio.start_origins()
if not IS_CONTROL:
    studio.recover_history()
    studio.require_command("publish", source, OLD)
    studio.require_command("channel", "set", LIVE, OLD)
    require_condition(studio.resolve_name(LIVE) == OLD, "the router does not serve the recovered channel")

studio.stop_origins()
for origin in studio.origins:
    shutil.rmtree(origin.store)
    (origin.directory / "volume").rename(origin.store)
studio.start_origins()
if studio.run_command("publish", studio.network.create_source(100), "/game/notes").exit_code != 0:
    studio.recover_history()
studio.publish_file(NEW)
studio.require_command("channel", "set", LIVE, NEW)
time.sleep(8)
target = studio.resolve_name(LIVE)
report_result(target == NEW, f"expected {LIVE} to resolve to {NEW}, got {target}")
