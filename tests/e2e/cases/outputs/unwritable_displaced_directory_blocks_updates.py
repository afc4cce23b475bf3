"""Detects this fault: after one repair by root, the player's next update hides an edited file, and every
later fetch exits 6.

Expected: the update is refused with the file in place, or it reports the file and the next update
succeeds. CONTROL=1 lets the player run the repair.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import USER_ID, USER_PREFIX, find_files_with_content
from tree_network import Executable, TreeNetwork, generate_bytes

EDITED_SETTINGS = b"invert_mouse=true\n"


def edit_settings(content):
    (output / "settings.ini").write_bytes(content)
    os.chown(output / "settings.ini", USER_ID, USER_ID)


trees = TreeNetwork()
trees.allow_unprivileged_users()
os.umask(0o022)
for number in (1, 2, 3):
    trees.publish_tree(
        str(number),
        {"game.bin": Executable(generate_bytes(number)), "settings.ini": b"\n"},
        str(number - 1) if number > 1 else None,
    )
output = Path("home/starfall")
output.parent.mkdir()
os.chown(output.parent, USER_ID, USER_ID)
require_success(trees.fetch_tree("1", output, prefix=USER_PREFIX))
edit_settings(b"damaged\n")
require_success(trees.fetch_tree("1", output, prefix=USER_PREFIX if os.environ.get("CONTROL") else ""))
edit_settings(EDITED_SETTINGS)

update = trees.fetch_tree("2", output, prefix=USER_PREFIX)
copies = find_files_with_content(output.parent, EDITED_SETTINGS)
require_condition(len(copies) == 1, f"expected 1 copy of the edited file, got {copies}")
if update.exit_code == 6 and copies == [output / "settings.ini"]:
    report_result(True, "the update is refused, and the edited file is in place")
is_reported = str(copies[0]) in update.stderr
next_update = trees.fetch_tree("3", output, prefix=USER_PREFIX)
report_result(
    is_reported and next_update.exit_code == 0,
    (
        f"expected a report of {copies[0]} and exit 0 of the next update; got exit {update.exit_code},"
        f" reported: {is_reported}, then {next_update.format_outcome()}"
    ),
)
