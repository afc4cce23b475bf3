"""Detects this fault: an interrupted `recover-history` prints nothing, and its repeat omits the outcomes of
the records that were already stored. The operator does not learn that a release time was removed, or that a
channel change is lost.

Promise: docs/recovery-guide.md: an interrupted command can be repeated, and "lists each change with one of
these outcomes".
Trigger: the release time of 2.0 passes during the restore, and a channel change is lost. The command gets
SIGINT after it has stored the records, and is repeated.
Expected: one of the two commands lists 2.0 as `overdue` and the channel as `lost`. With CONTROL=1, the
command is not interrupted.
"""

import signal
import time

from harness import report_result, require_condition, require_trigger
from operations import IS_CONTROL
from recovery_support import RestoreStudio, get_outcomes
from studio import format_time

LIVE, OLD, HOTFIX, NEXT = (f"/game/{label}" for label in ("live", "1.0", "1.1", "2.0"))


def read_publications():
    return [path.read_bytes() for path in sorted(studio.origins[0].store.glob("records/*.publication"))]


studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.publish_file(NEXT, "--embargo")
release_time = time.time() + 8
studio.require_command("release", NEXT, "--at", format_time(release_time))
studio.back_up_stores()
studio.publish_file(HOTFIX)
studio.require_command("channel", "set", LIVE, HOTFIX)
studio.wait_for_replication()
studio.stop_origins()
require_trigger(time.time() < release_time, "the origins stopped after the release time")
time.sleep(release_time - time.time())
studio.restore_stores()

first_output = ""
if not IS_CONTROL:
    publications = read_publications()
    links = [studio.network.add_link(origin, 100, 600) for origin in studio.origins]
    command = studio.start_command("recover-history", origins=links)
    while read_publications() == publications:
        require_condition(command.process.poll() is None, "recover-history ended before it stored a record")
        time.sleep(0.005)
    command.process.send_signal(signal.SIGINT)
    first_output = "".join(command.process.communicate())
    require_trigger(command.process.returncode != 0, "recover-history ended before the signal")
    time.sleep(1)
outcomes = get_outcomes(studio.require_command("recover-history"))
report_result(
    all(
        outcomes.get(name) == outcome or name in first_output
        for name, outcome in ((NEXT, "overdue"), (LIVE, "lost"))
    ),
    f"expected {NEXT} as overdue and {LIVE} as lost, got {outcomes}; {NEXT} has {studio.resolve_name(NEXT)}",
)
