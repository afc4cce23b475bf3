"""Detects this fault: `commit` installs a withdrawn version although the launcher's fetch has seen that.

The launcher stages version 2 of a channel, and then waits for the next version with after_channel_version,
as in the loop of docs/library.md. The studio withdraws version 2 with `unpublish --force`. The waiting fetch
drops its target. The player then quits the game, and the launcher commits.

Expected: version 1 stays installed. CONTROL=1 cancels the waiting fetch before the commit.
"""

import os

from client_library import MODE_STAGE, OK, Fetch, load_client_library
from harness import report_result, require_condition, require_success, wait_until
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game": Executable(generate_bytes(2))}, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")

arguments = f"{NAME_PREFIX}/stable", [trees.router], "starfall"
with Fetch(*arguments, mode=MODE_STAGE) as fetch:
    require_condition(fetch.wait_for_outcome(10) == OK, f"kStage gave {fetch.format_outcome()}")
    channel_version = fetch.get_release()["channel_version"]
with Fetch(*arguments, mode=MODE_STAGE, after_channel_version=channel_version) as fetch:
    require_condition(wait_until(lambda: fetch.get_release()["name"], 10), "the fetch has no target")
    trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/2", "--force"])
    require_condition(wait_until(lambda: not fetch.get_release()["name"], 10), "the fetch keeps its target")
    if os.environ.get("CONTROL"):
        fetch.cancel_transfer()
    fetch.wait_for_outcome(2)
    status = load_client_library().rankcast_commit_output(b"starfall")
wrong_files = list_wrong_files("starfall", first_version)
report_result(not wrong_files,
              f"expected version 1; the commit gave status {status}, and these files differ: {wrong_files}")
