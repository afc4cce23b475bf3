"""Detects this fault: the recovery of a second backup publishes the internal names of a withdrawn version
again, so they can be fetched, and the origins keep their content.

Promise: docs/guarantees.md: each acknowledged change that a connected router has seen is in effect or listed.
Trigger: a version with a base is `lost` in a recovery from Monday's backup. The studio unpublishes it. The
origins are then recovered from Tuesday's backup, which has that version.
Expected: no name below the version is published. With CONTROL=1, Monday's backup is not tried.
"""

import shutil
from pathlib import Path

from harness import report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

OLD, WITHDRAWN = "/game/1.0", "/game/2.0"

studio = RestoreStudio()
Path("tree").mkdir()
for file_name in ("a", "b"):
    shutil.copy(studio.network.create_source(600_000), Path("tree", file_name))
studio.require_command("publish", "tree", OLD)
studio.back_up_stores("monday")
shutil.copy(studio.network.create_source(600_000), "tree/b")
studio.require_command("publish", "tree", WITHDRAWN, "--base", OLD)
studio.back_up_stores("tuesday")
if not IS_CONTROL:
    studio.restore_stores("monday")
    studio.recover_history()
unpublish = studio.run_command("unpublish", WITHDRAWN)
studio.wait_for_replication()

studio.restore_stores("tuesday")
outcomes = studio.recover_history()
results = {name: studio.resolve_name(name) for name in outcomes if name.startswith(WITHDRAWN)}
report_result(
    set(results.values()) <= {"exit 4"} or unpublish.exit_code != 0,
    f"unpublish exited {unpublish.exit_code}; expected exit 4 for each name, got {results}",
)
