"""Detects this fault: if the output is a link whose target is missing, a fetch downloads everything,
fails, and cannot be discarded.

Expected: the fetch installs the version or is refused; `recover` and `discard` exit 0, and no copy stays
beside the link. CONTROL=1 leaves the disk attached.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
version = {"game.bin": Executable(generate_bytes(1)), "data/world.pak": generate_bytes(2, 20_000_000)}
trees.publish_tree("1", version)
for directory in ("games", "external"):
    Path(directory).mkdir()
require_success(trees.fetch_tree("1", "external/starfall"))
output = Path("games/starfall")
output.symlink_to(Path("external/starfall").absolute())
is_detached = not os.environ.get("CONTROL")
if is_detached:
    os.rename("external", "detached")

print(f"fetch: {trees.fetch_tree('1', output).format_outcome()}")
commands = [run_output_command(trees, kind, output) for kind in ("recover", "discard")]
if is_detached and not Path("external").exists():
    os.rename("detached", "external")
commands.append(run_output_command(trees, "discard", output))
for command in commands:
    print(f"{command.kind}: {command.format_outcome()}")
exit_codes = [command.exit_code for command in commands]
leftover_bytes = sum(
    path.stat().st_size for path in Path("games/starfall.rankcast").rglob("*") if path.is_file()
)
report_result(
    exit_codes == [0, 0, 0] and leftover_bytes < 100_000,
    (
        "expected exit 0 of recover, discard and a discard with the disk attached, and no staged data; got "
        f"{exit_codes} and {leftover_bytes} bytes in games/starfall.rankcast"
    ),
)
