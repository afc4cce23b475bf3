"""Detects this fault: an expansion that has one path of a broken game removes its marker, and `recover`
then exits 0.

Expected: `recover` exits 7 until the game is whole. CONTROL=1 has an expansion without `license.txt`.
"""

import os
import shutil

from harness import report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
license_file = {"license.txt": b"Starfall license\n"}
versions = [
    {**license_file, **{f"data/{index}.pak": generate_bytes(f"{number} {index}") for index in range(8)}}
    for number in (1, 2)
]
trees.publish_tree("game/1", versions[0])
trees.publish_tree("game/2", versions[1], "game/1")
trees.publish_tree(
    "expansion/1", {"dlc/moon.pak": generate_bytes(3), **({} if os.environ.get("CONTROL") else license_file)}
)
require_success(trees.fetch_tree("game/1", "starfall"))
require_success(trees.fetch_tree("game/2", "starfall", ["--stage"]))
run_output_command(
    trees,
    "commit",
    "starfall",
    "strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=3",
)
for name in ("staging", "backup"):
    shutil.rmtree(f"starfall.rankcast/{name}")
recovery = run_output_command(trees, "recover", "starfall")
require_condition(recovery.exit_code == 7, f"expected exit 7 from recover, got {recovery.format_outcome()}")

fetch = trees.fetch_tree("expansion/1", "starfall")
recovery = run_output_command(trees, "recover", "starfall")
wrong_count = min(len(list_wrong_files("starfall", version)) for version in versions)
report_result(
    recovery.exit_code == 7 or wrong_count == 0,
    (
        f"expected exit 7 from recover with {wrong_count} missing files, got exit {recovery.exit_code}; "
        f"the expansion's fetch exited {fetch.exit_code}"
    ),
)
