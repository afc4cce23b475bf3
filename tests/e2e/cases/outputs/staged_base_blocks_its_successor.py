"""Detects this fault: `fetch --stage` of moon/2 exits 6 while its direct base moon/1 is staged, because it
takes the two for separate products. moon/2 only adds archives, and neither is installed.

Expected: exit 0. CONTROL=1 installs moon/1 instead of staging it.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
trees.publish_tree("game", make_game(1, "data"))
trees.publish_tree("moon/1", {"moon.json": b"1"})
trees.publish_tree("moon/2", {"moon.json": b"2", **make_archives("moon")}, "moon/1")
require_success(trees.fetch_tree("game", "starfall"))
require_success(trees.fetch_tree("moon/1", "starfall", [] if IS_CONTROL else ["--stage"]))
fetch = trees.fetch_tree("moon/2", "starfall", ["--stage"])
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
