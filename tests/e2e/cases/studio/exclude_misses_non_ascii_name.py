"""`publish --exclude` publishes a matching file without a warning if `?` or `[...]` stands for a non-ASCII
character.

The patterns are matched against bytes, so `?` does not match `é`. Another file matches the pattern, which
suppresses the warning of an unmatched pattern.

Promise: "`*`, `?` and `[...]` match within one name" (docs/updates.md).
Expected: neither `notes-e.txt` nor `notes-é.txt` is published, or the publish is refused. With CONTROL=1, the
second name is `notes-f.txt`.
"""

from harness import PUBLISHER_ARGUMENTS, report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, write_tree

trees = ComponentNetwork()
source = write_tree(
    "build",
    {
        "game.bin": b"game",
        "notes-e.txt": b"private",
        "notes-f.txt" if IS_CONTROL else "notes-é.txt": b"private",
    },
)
publish = trees.network.run_command(
    "publish",
    trees.origins,
    [source, f"{NAME_PREFIX}/game/1", "--quiet", "--exclude", "notes-?.txt", *PUBLISHER_ARGUMENTS],
)
if publish.exit_code == 2:
    report_result(True, f"publish was refused: {publish.format_outcome()}")
trees.install_components("game/1")
paths = sorted(read_tree(OUTPUT))
report_result(
    paths == ["game.bin"], f"expected ['game.bin'], got {paths}; publish: {publish.format_outcome()}"
)
