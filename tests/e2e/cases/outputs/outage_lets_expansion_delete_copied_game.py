"""Detects this fault: in an output without its state directory, an expansion that its router has cached
deletes its `--base` while no origin answers the lookup of the `bases` record.

Expected: the game keeps its archives. CONTROL=1 leaves the origins running.
"""

import signal

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes, write_tree


def make_game(directory):
    archives = {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}", 3000) for index in range(5)}
    return {"game": Executable(generate_bytes(directory, 2000)), **archives}


trees = TreeNetwork()
expected_files = make_game("data")
trees.publish_tree("game/1", expected_files)
trees.publish_tree("moon/2.0", make_game("moon"), "game/1")
require_success(trees.fetch_tree("moon/2.0", "first-console"))
for origin in [] if IS_CONTROL else trees.origins:
    origin.process.send_signal(signal.SIGSTOP)
write_tree("starfall", expected_files)
require_success(trees.fetch_tree("moon/2.0", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
