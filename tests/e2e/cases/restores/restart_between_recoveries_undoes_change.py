"""Detects this fault: two `recover-history` commands overlap, and the origins restart between their steps.
The earlier command starts its epoch, and the later one then stores a restored record over an acknowledged
unpublish.

Promise: docs/guarantees.md: an acknowledged unpublish is never undone (docs/recovery-guide.md: of two
commands that overlap, the earlier one exits 3).
Trigger: each command is suspended after it has stored the channel's record. The origins restart, the earlier
command resumes, a name is unpublished, and the later command resumes.
Expected: the unpublish is refused, or the name stays withdrawn (exit 4). With CONTROL=1, no origin restarts.
"""

import signal
import time

from harness import report_result, require_condition, require_trigger
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, KEPT, WITHDRAWN = "/game/live", "/game/1.0", "/game/1.0-preview"


def read_records(suffix):
    return [
        [path.read_bytes() for path in sorted(origin.store.glob(f"records/*.{suffix}"))]
        for origin in studio.origins
    ]


def start_suspended_recovery():
    """Suspends the command before the confirmation of its first records has crossed the links."""
    channels, publications = read_records("channel"), read_records("publication")
    command = studio.start_command("recover-history", origins=links, timeout_s=60)
    while read_records("channel")[0] == channels[0]:
        require_condition(command.process.poll() is None, "recover-history ended before it stored a record")
        time.sleep(0.005)
    command.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    require_trigger(read_records("publication") == publications, "the command was suspended too late")
    return command


def resume_command(command):
    command.process.send_signal(signal.SIGCONT)
    return command.wait_for_exit(kill_after_s=70).exit_code


studio = RestoreStudio()
source = studio.publish_file(KEPT)
studio.require_command("publish", source, WITHDRAWN)
studio.require_command("channel", "set", LIVE, KEPT)
studio.back_up_stores()
studio.restore_stores()

links = [studio.network.add_link(origin, 100, 600) for origin in studio.origins]
earlier, later = start_suspended_recovery(), start_suspended_recovery()
if not IS_CONTROL:
    studio.stop_origins()
    studio.start_origins()
exit_codes = [resume_command(earlier), studio.run_command("unpublish", WITHDRAWN, timeout_s=4).exit_code]
exit_codes.append(resume_command(later))
time.sleep(1)
result = studio.resolve_name(WITHDRAWN)
report_result(
    exit_codes[1] != 0 or result == "exit 4",
    (
        f"the earlier command, the unpublish and the later command exited {exit_codes}; "
        f"expected exit 4 after an acknowledged unpublish, got {result}"
    ),
)
