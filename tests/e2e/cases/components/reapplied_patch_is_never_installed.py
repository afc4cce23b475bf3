"""`fetch CHANNEL --preload --wait` exits 0 without installing a new version, because it equals an ancestor.

Version 2 patches version 1, version 3 reverts the patch, and version 4 applies it again. Each has its
predecessor as `--base`. Predecessors are identified by the hash of their index, which is equal for versions 2
and 4. A console with version 3 therefore takes version 4 for an ancestor, and reports version 3 as the later
one.

Promise: only "a version from which the installed one descends" is not installed (docs/components.md).
Expected: version 4 is installed. With CONTROL=1, it also changes one more byte.
"""

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
original = {"game.bin": generate_bytes(1, 3_000_000), "levels.pak": generate_bytes(2, 2_000_000)}
patched = {
    **original,
    "game.bin": original["game.bin"][:1_500_000] + b"patch" + original["game.bin"][1_500_000:],
}
latest = {**patched, "game.bin": patched["game.bin"] + b"!"} if IS_CONTROL else patched
for number, files in enumerate((original, patched, original, latest), start=1):
    trees.publish_component(f"game/{number}", files, f"game/{number - 1}" if number > 1 else None)
trees.set_channel("stable", "game/3")
trees.install_components("stable")
trees.set_channel("next", "game/4")
fetch = trees.fetch_component("next", "--preload", "--wait")
wrong_paths = list_wrong_files(OUTPUT, latest)
report_result(
    fetch.exit_code == 0 and not wrong_paths,
    (
        f"expected game/4, got {trees.list_installed_labels()} with wrong files {wrong_paths}; exit "
        f"{fetch.exit_code}, later_version {fetch.result.get('later_version')}"
    ),
)
