"""Detects this fault: with two publisher keys, `commit` installs a staged version although the console
has saved its rollback.

Expected: `commit` exits 4, and version 1 stays installed. CONTROL=1 uses only the first key.
"""

import os
import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

TRUST_SECOND_KEY = ["--trust", "second-keys/publisher.pub"]

trees = TreeNetwork()
trees.network.generate_keys("second-keys")
for daemon in (*trees.origins, trees.router):
    daemon.reload_trust(["keys", "second-keys"])
time.sleep(1)
first_version = {"game.bin": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(2))}, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall", TRUST_SECOND_KEY))

key_directory = "keys" if os.environ.get("CONTROL") else "second-keys"
require_success(
    trees.network.run_command(
        "channel",
        [],
        [
            "set",
            f"{NAME_PREFIX}/stable",
            f"{NAME_PREFIX}/2",
            *NETWORK_KEY_ARGUMENTS,
            f"--key={key_directory}/publisher.key",
            *(f"--origin={origin}" for origin in trees.origins),
        ],
    )
)
require_success(trees.fetch_tree("stable", "starfall", ["--stage", *TRUST_SECOND_KEY]))
trees.set_channel("stable", "1")
preload = require_success(trees.fetch_tree("stable", "starfall", ["--preload", *TRUST_SECOND_KEY]))
require_condition(preload.result["name"] == f"{NAME_PREFIX}/1", "the preload has not seen the rollback")

commit = run_output_command(trees, "commit", "starfall")
wrong_files = list_wrong_files("starfall", first_version)
report_result(
    commit.exit_code == 4 and not wrong_files,
    f"expected exit 4 and version 1, got {commit.format_outcome()}; changed files: {wrong_files}",
)
