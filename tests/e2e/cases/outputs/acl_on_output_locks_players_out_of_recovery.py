"""Detects this fault: after an update, `recover` exits 6 for every player of a world-readable game whose
directory has an ACL.

Expected: `recover` exits 0 for a user who can read the whole output. CONTROL=1 adds no ACL entry.
"""

import os
import struct

from harness import report_result, require_success
from outputs import USER_ID, USER_PREFIX, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

USER_OBJECT, NAMED_USER, GROUP_OBJECT, MASK, OTHER, NO_ID = 1, 2, 4, 0x10, 0x20, 0xFFFFFFFF

trees = TreeNetwork()
trees.allow_unprivileged_users()
os.chmod(".", 0o1777)
trees.publish_tree("1", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2))}, "1")
require_success(trees.fetch_tree("1", "starfall"))
if not os.environ.get("CONTROL"):
    # Equivalent to `setfacl -m u:1001:rx starfall`.
    entries = [
        (USER_OBJECT, 7, NO_ID),
        (NAMED_USER, 5, USER_ID + 1),
        (GROUP_OBJECT, 5, NO_ID),
        (MASK, 5, NO_ID),
        (OTHER, 5, NO_ID),
    ]
    os.setxattr(
        "starfall",
        "system.posix_acl_access",
        struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries),
    )
require_success(run_output_command(trees, "recover", "starfall", USER_PREFIX))
require_success(trees.fetch_tree("2", "starfall"))

recovery = run_output_command(trees, "recover", "starfall", USER_PREFIX)
modes = {path: oct(os.stat(path).st_mode & 0o777) for path in ("starfall", "starfall.rankcast")}
report_result(
    recovery.exit_code == 0,
    f"expected exit 0 from the player's recover, got {recovery.format_outcome()}; modes {modes}",
)
