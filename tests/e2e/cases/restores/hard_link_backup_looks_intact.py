"""Detects this fault: a backup of hard links has the original inodes, so its restore passes for an intact
store, and a change from after the backup is undone without a recovery.

Trigger: `cp -al` backs up the stores, and a name is published. The files are linked back into the stores' own
directories, and the hosts reboot.
Expected: all origins are `recovering`. With CONTROL=1, nothing is restored, and all origins are `current`.
"""

from harness import report_result, run_tool, wait_until
from operations import IS_CONTROL, get_status, stop_daemon
from recovery_support import RestoreStudio


def list_states():
    return [get_status(origin)["voting"]["state"] for origin in studio.origins]


studio = RestoreStudio()
stop_daemon(studio.router)
studio.publish_file("/game/1.0")
studio.wait_for_replication()
for origin in studio.origins:
    run_tool(f"cp -al {origin.store} {origin.label}.backup")
if not IS_CONTROL:
    studio.publish_file("/game/1.1")
    studio.wait_for_replication()
studio.stop_origins()
for origin in [] if IS_CONTROL else studio.origins:
    run_tool(f"find {origin.store} -type f -delete")
    run_tool(f"cp -al {origin.label}.backup/. {origin.store}")
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
studio.start_origins()
expected_states = ["current" if IS_CONTROL else "recovering"] * len(studio.origins)
has_expected_states = wait_until(lambda: list_states() == expected_states, 15)
report_result(has_expected_states, f"expected {expected_states}, got {list_states()}")
