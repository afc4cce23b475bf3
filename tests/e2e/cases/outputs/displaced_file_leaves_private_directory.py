"""Detects this fault: an update moves a player's file out of a private output into a state directory that
every user can read.

Expected: another user can read the password neither before nor after the update. CONTROL=1 leaves out the
update.
"""

import os
import subprocess
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import OTHER_USER_PREFIX, USER_ID, USER_PREFIX, find_files_with_content
from tree_network import Executable, TreeNetwork, generate_bytes

SECRET = b"server_password=correct-horse\n"


def list_readable_copies():
    return [
        str(path)
        for path in find_files_with_content("games", SECRET)
        if subprocess.run([*OTHER_USER_PREFIX.split(), "cat", path], capture_output=True).stdout == SECRET
    ]


trees = TreeNetwork()
trees.allow_unprivileged_users()
os.umask(0o022)
first_version = {"game.bin": Executable(generate_bytes(1)), "settings.ini": b"server_password=\n"}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "game.bin": Executable(generate_bytes(2))}, "1")
output = Path("games/starfall")
for directory, mode in ((output.parent, 0o755), (output, 0o700)):
    directory.mkdir(mode)
    os.chown(directory, USER_ID, USER_ID)
require_success(trees.fetch_tree("1", output, prefix=USER_PREFIX))
(output / "settings.ini").write_bytes(SECRET)
require_condition(not list_readable_copies(), "the other user can read the file before the update")

if not os.environ.get("CONTROL"):
    require_success(trees.fetch_tree("2", output, prefix=USER_PREFIX))
require_condition(find_files_with_content("games", SECRET), "the update has deleted the player's file")
readable_copies = list_readable_copies()
report_result(not readable_copies, f"expected 0 copies that another user can read, got {readable_copies}")
