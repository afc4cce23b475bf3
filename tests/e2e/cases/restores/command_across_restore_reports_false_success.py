"""An `unpublish` that waits through a restore of all origins exits 0 after `recover-history`, but the name
stays published.

Promise: docs/guarantees.md, Names: an acknowledged publish or unpublish is never undone.
Trigger: all origins fail between the Accept and the Commit of an `unpublish`. They are restored from backups
and recovered within the command's --timeout. With CONTROL=1, they only restart. CHANGE=channel tests a
`channel set` instead.
Expected: the command fails, or its change is in effect when it has exited 0.
"""

import os
import shutil
import subprocess
import time

from harness import report_result, require_condition, require_trigger, wait_until
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, get_name

RTT_MS = 400
CHANGE = os.environ.get("CHANGE", "unpublish")

studio = Studio(3)
wait_until_ready(*studio.origins)
for label in ("1.0", "2.0"):
    studio.publish_tree(label, {"level": label.encode()})
studio.require_command("channel", "set", get_name("stable"), get_name("2.0"))
for origin in studio.origins:
    subprocess.run(["cp", "-a", origin.store, f"{origin.label}.backup"], check=True)
arguments, name, expected = {
    "unpublish": (["unpublish", get_name("1.0")], get_name("1.0"), None),
    "channel": (["channel", "set", get_name("stable"), get_name("1.0")], get_name("stable"), get_name("1.0")),
}[CHANGE]
command = studio.start_command(*arguments, origins=studio.add_distant_links(RTT_MS), timeout_s=40)
studio.wait_for_votes(command)
time.sleep(
    1.5 * RTT_MS / 1000
)  # The origins have answered the repeat of Accept, and the Commit has not arrived.
for origin in studio.origins:
    origin.kill_process()
require_trigger(
    studio.count_voting_origins() == len(studio.origins), "the Commit has arrived before the failure"
)
for origin in studio.origins:
    if not IS_CONTROL:
        shutil.rmtree(origin.store)
        subprocess.run(["cp", "-a", f"{origin.label}.backup", origin.store], check=True)
    origin.start_process()
if not IS_CONTROL:
    require_condition(
        wait_until(
            lambda: all(origin.get_status()["voting"]["state"] == "recovering" for origin in studio.origins),
            20,
        ),
        "no `recovering` state",
    )
    time.sleep(3)
    studio.require_command("recover-history")
command.wait_for_exit()
info = studio.run_console_command("info", name)
require_condition(info.exit_code in (0, 4), f"info: {info.format_outcome()}")
report_result(
    command.exit_code != 0 or info.result.get("name") == expected,
    (
        f"{CHANGE}: exit {command.exit_code}; {name} then resolves to {info.result.get('name')}, expected"
        f" {expected}"
    ),
)
