"""Detects this fault: on FUSE exFAT, a commit replaces a user's file that appears between its check and
its rename.

Expected: the user's bytes survive, at the path or displaced. CONTROL=1 creates the file before the commit
starts.
"""

import os
import re
from pathlib import Path

from harness import report_result, require_success, wait_until
from outputs import Volume, find_files_with_content, start_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

USER_BYTES = b"the player's profile\n"

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "profile.dat": generate_bytes(2)}, "1")
volume = Volume("exfat", "disk", 64 << 20)
output = volume.directory / "starfall"
user_file, trace = output / "profile.dat", Path("trace")
require_success(trees.fetch_tree("1", output))
require_success(trees.fetch_tree("2", output, ["--stage"]))

if os.environ.get("CONTROL"):
    user_file.write_bytes(USER_BYTES)
trace.touch()
commit = start_output_command(
    trees, "commit", output, f"strace -f -o {trace} -e trace=rename -e inject=rename:delay_enter=500000"
)
wait_until(
    lambda: commit.process.poll() is not None or re.search(rf', "{user_file}"$', trace.read_text()), 30
)
is_created = bool(os.environ.get("CONTROL")) or not user_file.exists()
if not user_file.exists() and not os.environ.get("CONTROL"):
    user_file.write_bytes(USER_BYTES)
commit.wait_for_exit()
copy_count = len(find_files_with_content(volume.directory, USER_BYTES))
volume.unmount_image()
if not is_created:
    report_result(True, "the commit has made no rename() to the free path")
report_result(
    copy_count > 0, f"expected 1 copy of the user's file, got {copy_count} and {commit.format_outcome()}"
)
