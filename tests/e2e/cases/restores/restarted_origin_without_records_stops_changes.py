"""Detects this fault: an intact origin that has no name record yet counts as wiped after a plain restart, so
the origins refuse changes although only one of three is down.

Promise: docs/name-history.md: an intact store becomes current with a majority that has a read quorum.
Trigger: origin 2 is stopped during the network's first publish. Origin 0 fails, and origin 2 starts again.
Expected: a publish succeeds. With CONTROL=1, origin 2 has stored one record before it stops.
"""

from harness import report_result
from operations import IS_CONTROL, get_status, stop_daemon
from recovery_support import RestoreStudio

studio = RestoreStudio()
if IS_CONTROL:
    studio.publish_file("/game/0.9")
    studio.wait_for_replication()
stop_daemon(studio.origins[2])
studio.publish_file("/game/1.0", origins=studio.origins[:2])
studio.origins[0].kill_process()
studio.origins[2].start_process()
publish = studio.run_command(
    "publish", studio.network.create_source(50_000), "/game/1.1", origins=studio.origins[1:]
)
state = get_status(studio.origins[2])["voting"]["state"]
report_result(publish.exit_code == 0, f"origin 2 is {state}; publish: {publish.format_outcome()}")
