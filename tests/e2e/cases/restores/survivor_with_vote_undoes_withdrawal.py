"""Detects this fault: if the only surviving store has the vote of an acknowledged unpublish but not its
record, the origins ignore the router's report, start a new epoch, and the withdrawn build is public again.

Promise: docs/recovery-guide.md: the origins are `recovering` "if a majority of the disks is lost, and a
router has a change that the remaining stores lack".
Trigger: origin 2 is killed between the Accept and the Commit of an unpublish, which exits 0. The other two
disks are then lost and replaced.
Expected: the build cannot be fetched. With CONTROL=1, origin 2 is killed before the vote.
"""

import shutil
import time

from harness import report_result, require_condition, require_success, require_trigger, wait_until
from operations import IS_CONTROL, get_status
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"

studio = RestoreStudio()
studio.publish_file(WITHDRAWN)
studio.wait_for_replication()
survivor = studio.origins[2]
require_condition(not any(survivor.store.rglob("*vote*")), "the store already has a vote")
links = [studio.network.add_link(origin, 100, 600) for origin in studio.origins]
if IS_CONTROL:
    survivor.kill_process()
unpublish = studio.start_command("unpublish", WITHDRAWN, origins=links)
if not IS_CONTROL:
    require_trigger(wait_until(lambda: any(survivor.store.rglob("*vote*")), 30), "no vote was stored")
    time.sleep(0.2)
    survivor.kill_process()
require_success(unpublish.wait_for_exit())
require_condition(studio.resolve_name(WITHDRAWN) == "exit 4", "the router lacks the withdrawal")

studio.stop_origins()
for origin in studio.origins[:2]:
    shutil.rmtree(origin.store)
studio.start_origins()
time.sleep(8)
states = [get_status(origin)["voting"]["state"] for origin in studio.origins]
result = studio.resolve_name(WITHDRAWN)
report_result(
    result != WITHDRAWN,
    f"expected a failed fetch, got {result}; the origins are {states}; "
    f"recover-history: {studio.run_command('recover-history').format_outcome()}",
)
