"""Detects this fault: a restore of all origins publishes a withdrawn name again, although an edge router
without a neighboring origin still has the withdrawal. The parent router restarts with the origins.

Expected: the restored origins list their names and refuse a change (exit 3). `recover-history` imports the
withdrawal, and its repeat changes nothing.
"""

from harness import (NAME, create_network, report_result, require_condition, require_success, run_tool,
                     wait_until)
from operations import run_rankcast, run_studio_command, stop_daemon, wait_until_ready
from origin_support import back_up_stores, recover_history

network = create_network()
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)
network.publish_content(1000, origins)
back_up_stores(origins)
require_success(network.unpublish_name(NAME, origins))
require_condition(network.fetch_name(NAME, [edge]).exit_code == 4, "the edge router lacks the withdrawal")

for daemon in (parent, *origins):
    stop_daemon(daemon)
for origin in origins:
    run_tool(f"rm -r {origin.store}")
    run_tool(f"cp -a {origin.directory / 'backup'} {origin.store}")
for daemon in (*origins, parent):
    daemon.start_process()
wait_until_ready(*origins, parent)
listing = require_success(run_rankcast(network.binary, "list", "--via", origins[0])).result
names = [row["name"] for row in listing["publications"]]
change = run_studio_command(network.binary, origins, "channel", "set", "/game/stable", NAME, timeout_s=1)
wait_until(lambda: recover_history(origins, "--dry-run")["changes"], 20)
changes = recover_history(origins)["changes"]
is_repeat_needed = recover_history(origins)["is_needed"]
fetch = network.fetch_name(NAME, origins)
report_result(
    names == [NAME] and change.exit_code == 3 and not is_repeat_needed and fetch.exit_code == 4
    and changes == [{"outcome": "imported", "name": NAME, "state": "unpublished"}],
    f"listed {names}; `channel set`: {change.format_outcome()}; recovered {changes}; the repeat was needed: "
    f"{is_repeat_needed}; fetch: {fetch.format_outcome()}")
