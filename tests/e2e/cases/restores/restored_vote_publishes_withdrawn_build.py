"""Detects this fault: the vote of an unfinished first publish survives `recover-history`, although a router
has reported a later record of that name. The repeat of the `lost` publish completes that vote, and so
publishes a withdrawn build.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone, and a lost change returns only through
`recover-history` (docs/recovery-guide.md: repeat the missing changes).
Trigger: the backup has the votes of a killed publish. Afterwards, that publish is repeated, the name is
unpublished, and a fixed build is published under it. All origins are restored.
Expected: the repeated publish of the fixed build exits 0, and the name has its bytes. With CONTROL=1, the
first publish ends before the backup.
"""

import time

from harness import hash_file, report_result, require_condition
from operations import IS_CONTROL
from recovery_support import RestoreStudio

NAME = "/game/1.1"

studio = RestoreStudio()
studio.publish_file("/game/1.0")
bad_source = studio.network.create_source(50_000)
studio.labels_by_sha256[hash_file(bad_source)] = "the withdrawn build"
links = [studio.network.add_link(origin, 100, 300) for origin in studio.origins]
command = studio.start_command("publish", bad_source, NAME, origins=links)
while not IS_CONTROL and sum(any(origin.store.glob("records/*.vote")) for origin in studio.origins) < 2:
    require_condition(command.process.poll() is None, "the publish ended before its vote was observed")
    time.sleep(0.002)
command.wait_for_exit(kill_after_s=None if IS_CONTROL else 0)
studio.back_up_stores()

studio.require_command("publish", bad_source, NAME)
studio.require_command("unpublish", NAME)
fixed_source = studio.publish_file(NAME)
studio.wait_for_replication()

studio.restore_stores()
outcomes = studio.recover_history()
repeat = studio.run_command("publish", fixed_source, NAME)
result = studio.resolve_name(NAME)
report_result(
    repeat.exit_code == 0 and result == NAME,
    (
        f"the command listed {outcomes}; expected exit 0 and the fixed build, got exit {repeat.exit_code} and"
        f" {result}"
    ),
)
