"""Detects this fault: after one user has fetched a channel into a shared directory, no other user can
fetch a channel to another output.

Expected: both fetches exit 0. CONTROL=1 leaves out the first user's fetch.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import OTHER_USER_PREFIX, USER_PREFIX
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.allow_unprivileged_users()
os.umask(0o022)
for seed, title in enumerate(("racing", "puzzle")):
    trees.publish_tree(f"{title}/1", {f"{title}.bin": Executable(generate_bytes(seed))})
    trees.set_channel(f"{title}/stable", f"{title}/1")
Path("games").mkdir()
os.chmod("games", 0o1777)
if not os.environ.get("CONTROL"):
    require_success(trees.fetch_tree("racing/stable", "games/racing", prefix=USER_PREFIX))
fetch = trees.fetch_tree("puzzle/stable", "games/puzzle", prefix=OTHER_USER_PREFIX)
report_result(fetch.exit_code == 0, f"expected exit 0 for the second user, got {fetch.format_outcome()}")
