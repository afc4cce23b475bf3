"""Detects this fault: `verify` reports every file of an intact installation as "wrong mode" on exFAT or
NTFS that it cannot write.

Expected: exit 0, as on the writable mount. CONTROL=1 keeps the volumes writable.
"""

import os

from harness import report_result, require_success
from outputs import USER_PREFIX, Volume
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.allow_unprivileged_users()
trees.publish_tree("1", {"game.bin": Executable(generate_bytes(1)), "data/world.pak": generate_bytes(2)})
exit_codes = {}
for file_system_type in ("exfat", "ntfs"):
    volume = Volume(file_system_type, file_system_type, 64 << 20)
    output = volume.directory / "starfall"
    require_success(trees.fetch_tree("1", output))
    require_success(trees.verify_tree("1", output))
    for mount_options in ("ro", "umask=022"):
        volume.unmount_image()
        volume.mount_image("allow_other," + ("rw" if os.environ.get("CONTROL") else mount_options))
        verification = trees.verify_tree("1", output, prefix=USER_PREFIX)
        print(f"{file_system_type}, {mount_options}: {verification.format_outcome()}")
        exit_codes[f"{file_system_type} {mount_options}"] = verification.exit_code
    volume.unmount_image()
report_result(
    not any(exit_codes.values()), f"expected verify to exit 0 for intact installations, got {exit_codes}"
)
