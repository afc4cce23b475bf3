"""Detects this fault: one `recover-history` loses its connections, the origins catch up from an intact store
meanwhile, and the reconnected command stores a restored record over an acknowledged postponement.

Promise: docs/guarantees.md: an acknowledged change is never undone, and an embargo never ends early. It needs
neither a second command nor a restart.
Trigger: two of three stores are restored. The command starts before the intact origin, and its links fail
after the first records. Once the origins vote, a release is postponed, and the links return.
Expected: the version has the postponed release time. With CONTROL=1, the links do not fail.
"""

import shutil
import signal
import time

from harness import report_result, require_condition, require_trigger
from operations import IS_CONTROL
from origin_support import wait_until_current
from recovery_support import RestoreStudio
from studio import format_time

LIVE, OLD, NEXT = "/game/live", "/game/1.0", "/game/2.0"
OLD_RELEASE_TIME, NEW_RELEASE_TIME = (
    format_time(int(time.time()) + day_count * 86_400) for day_count in (1, 8)
)


def read_records(suffix):
    return [path.read_bytes() for path in sorted(studio.origins[0].store.glob(f"records/*.{suffix}"))]


def send_signal_to_links(signal_number):
    for link in links:
        link.process.send_signal(signal_number)


studio = RestoreStudio()
*restored_origins, intact_origin = studio.origins
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.publish_file(NEXT, "--embargo")
studio.require_command("release", NEXT, "--at", OLD_RELEASE_TIME)
studio.back_up_stores()
studio.stop_origins()
for origin in restored_origins:
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
    origin.start_process()

channels, publications = read_records("channel"), read_records("publication")
links = [studio.network.add_link(origin, 100, 400) for origin in studio.origins]
command = studio.start_command("recover-history", origins=links, timeout_s=60)
time.sleep(4)
intact_origin.start_process()
while read_records("channel") == channels and command.process.poll() is None:
    time.sleep(0.005)
if IS_CONTROL:
    command.process.wait()
else:
    send_signal_to_links(signal.SIGSTOP)
are_current = wait_until_current(studio.origins, 45)
require_condition(are_current or not IS_CONTROL, "the origins do not vote after the recovery")
require_trigger(
    IS_CONTROL or command.process.poll() is not None or read_records("publication") == publications,
    "the links failed too late",
)
postponement = studio.run_command("release", NEXT, "--at", NEW_RELEASE_TIME, timeout_s=4)
send_signal_to_links(signal.SIGCONT)
command.wait_for_exit()
time.sleep(1)
embargoes = str(studio.require_command("embargoes").result)
release_day = OLD_RELEASE_TIME[:10] if OLD_RELEASE_TIME[:10] in embargoes else NEW_RELEASE_TIME[:10]
require_condition(release_day in embargoes, f"no release time in {embargoes}")
report_result(
    postponement.exit_code != 0 or release_day == NEW_RELEASE_TIME[:10],
    (
        f"the postponement exited {postponement.exit_code} and the recovery {command.exit_code}; "
        f"expected the release on {NEW_RELEASE_TIME[:10]}, got {release_day}"
    ),
)
