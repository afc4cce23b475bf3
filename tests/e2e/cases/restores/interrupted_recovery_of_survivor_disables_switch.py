"""Detects this fault: after the loss of a majority of the disks, an interrupted `recover-history` lets the
origins vote with half of its records. The repeat says that no recovery is needed, and a scheduled switch that
the plan has kept never happens.

Promise: docs/recovery-guide.md: "If it is interrupted, repeat it", and the outcome `scheduled`.
Trigger: the surviving origin has missed one change of the beta channel, so the origins are `recovering`. The
command is killed after it has sent the switch and the channels' records, and is then repeated.
Expected: the live channel switches at the release. With CONTROL=1, the command is not killed.
"""

import shutil
import time

from harness import report_result, require_condition, wait_until
from operations import IS_CONTROL, get_status, stop_daemon
from recovery_support import RestoreStudio

LIVE, BETA, OLD, HOTFIX, NEXT = (f"/game/{label}" for label in ("live", "beta", "1.0", "1.1", "2.0"))
RTT_MS = 1000

studio = RestoreStudio()
studio.publish_file(OLD)
studio.publish_file(HOTFIX)
studio.publish_file(NEXT, "--embargo")
studio.require_command("channel", "set", LIVE, OLD)
studio.require_command("channel", "set", BETA, OLD)
studio.require_command("channel", "set", LIVE, NEXT, "--at-release")
studio.wait_for_replication()
stop_daemon(studio.origins[2])
studio.require_command("channel", "set", BETA, HOTFIX, origins=studio.origins[:2])
studio.wait_for_replication()
require_condition(studio.resolve_name(BETA) == HOTFIX, "the router lacks the change")

studio.stop_origins()
for origin in studio.origins[:2]:
    shutil.rmtree(origin.store)
studio.start_origins()


def list_states():
    return [get_status(origin)["voting"]["state"] for origin in studio.origins]


wait_until(lambda: set(list_states()) in ({"recovering"}, {"current"}), 15)
print("before the command:", list_states())
links = [studio.network.add_link(origin, 100, RTT_MS) for origin in studio.origins]
command = studio.start_command("recover-history", origins=links)
# The plan precedes the first request.
print(next((line.strip() for line in command.process.stderr if line.startswith("starting")), "no plan"))
if not IS_CONTROL:
    time.sleep(1.5 * RTT_MS / 1000)
    command.process.kill()
command.process.communicate()
wait_until(lambda: set(list_states()) == {"current"}, 15)
print("before the repeat:", list_states())

repeat = studio.run_command("recover-history")
studio.require_command("release", NEXT)
wait_until(lambda: studio.resolve_name(LIVE) == NEXT, 15)
target = studio.resolve_name(LIVE)
report_result(
    target == NEXT,
    f"expected {LIVE} to resolve to {NEXT} after the release, got {target}; the repeat exited "
    f"{repeat.exit_code} with is_needed={repeat.result.get('is_needed')} and {repeat.result.get('changes')}",
)
