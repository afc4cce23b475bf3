"""Detects this fault: a process that replaces a directory of the output with a link during a commit
redirects the files of the update.

Expected: the commit creates no file outside the output and its state directory. CONTROL=1 leaves the
directory.
"""
import os
import re
from pathlib import Path
from harness import report_result, require_condition, require_success, wait_until
from outputs import start_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "data/world.pak": generate_bytes(2)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "data/moon.pak": generate_bytes(3)}, "1")
output, other_directory, trace = Path("starfall").absolute(), Path("other").absolute(), Path("trace")
other_directory.mkdir()
require_success(trees.fetch_tree("1", output))
require_success(trees.fetch_tree("2", output, ["--stage"]))
trace.touch()
commit = start_output_command(
    trees,
    "commit",
    output,
    f"strace -f -o {trace} -e trace=renameat2 -e inject=renameat2:delay_enter=2000000",
)
require_condition(wait_until(lambda: re.search("moon.pak", trace.read_text()), 30), "no rename has started")
if not os.environ.get("CONTROL"):
    (output / "data").rename("moved")
    (output / "data").symlink_to(other_directory)
commit.wait_for_exit()
names = os.listdir(other_directory)
report_result(
    not names, f"expected 0 files in the other directory, got {names} and {commit.format_outcome()}"
)
