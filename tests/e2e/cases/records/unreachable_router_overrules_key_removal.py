"""Detects this fault: a console with an unreachable second router follows a channel whose key all origins and
its own router have removed.

Promise: docs/deployment.md, Rotating keys: after the removal of a stolen key, its names are unavailable, and
a fetch exits 5.
Trigger: the console still trusts the removed key, and the second router of its path does not respond. With
CONTROL=1, the path has only the responding router.
Expected: every fetch exits 5, and installs nothing.
"""

from collections import Counter
from pathlib import Path

from harness import report_result, require_condition, wait_until
from operations import IS_CONTROL, start_fetch
from recovery_support import RestoreStudio

CHANNEL, VERSION = "/cilverne/starfall/stable", "/cilverne/starfall/1.0"
CONSOLE_COUNT = 24
DEADLINE_S = 40
RTT_MS = 200
UNREACHABLE_ROUTER = "127.0.0.1:9"

studio = RestoreStudio(3, ("keys", "new"))
studio.publish_file(VERSION, key_directories=("new",))
studio.require_command("channel", "set", CHANNEL, VERSION, key_directories=("keys",))
studio.wait_for_replication()
for daemon in (*studio.origins, studio.router):
    daemon.reload_trust(["new"])
require_condition(
    wait_until(lambda: studio.resolve_name(CHANNEL) == "exit 5", 30), "the router still serves the channel"
)

link = studio.network.add_link(studio.router, 100, RTT_MS)
path = str(link) if IS_CONTROL else f"{link},{UNREACHABLE_ROUTER}"
fetches = []
for index in range(CONSOLE_COUNT):
    Path(f"console{index}").mkdir()
    fetches.append(
        start_fetch(
            studio.binary,
            [path],
            CHANNEL,
            f"console{index}/output",
            f"--deadline={DEADLINE_S}",
            key_directories=studio.key_directories,
            timeout_s=60,
        )
    )
exit_counts = Counter(fetch.wait_for_exit().exit_code for fetch in fetches)
download_count = sum("is verified" in fetch.stderr for fetch in fetches)
report_result(
    set(exit_counts) == {5},
    f"of {CONSOLE_COUNT} fetches, {exit_counts[0]} installed the refused channel's target, "
    f"{download_count} more downloaded it, {exit_counts[3]} exited 3 and {exit_counts[5]} exited 5",
)
