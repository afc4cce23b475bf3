"""`publish --dry-run` of a published name reports deletions that the same `publish` does not cause.

The name is published without `--adopt`. A dry run with `--adopt` shows `replaced` and the deleted file,
without a warning. The real publish keeps the statement, so consoles keep the file. A dry run also exits 0 for
other files under that name, for which the publish exits 7.

Promise: `--dry-run` shows "for each `--base` and `--adopt`, the download and the deleted files"
(docs/components.md).
Expected: the preview equals what a console deletes, or the dry run warns or fails. CONTROL=1 omits the first
publish.
"""

from harness import PUBLISHER_ARGUMENTS, report_result
from installation import OUTPUT, PRODUCT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, write_tree
from statements import set_components

trees = ComponentNetwork()
set_components({"game/1": None})
trees.publish_tree("game/1", {"game.bin": b"build 1", "old.pak": b"old"})
files, adoption = {"game.bin": b"build 2"}, ["--adopt", f"{NAME_PREFIX}/game/1"]
if not IS_CONTROL:
    trees.publish_component("game/2", files)
preview = trees.network.run_command(
    "publish", trees.origins,
    [write_tree("build", files), f"{NAME_PREFIX}/game/2", "--quiet", "--dry-run", "--product", PRODUCT,
     "--component", "game", *adoption, *PUBLISHER_ARGUMENTS])
if preview.exit_code != 0 or preview.stderr:
    report_result(True, f"the dry run has reported the published name: {preview.format_outcome()}")
trees.publish_component("game/2", files, arguments=adoption)
trees.install_components("game/1", "game/2")
previewed_paths = [path for update in preview.result["updates"] for path in update["deleted"]]
deleted_paths = [] if (OUTPUT / "old.pak").exists() else ["old.pak"]
report_result(previewed_paths == deleted_paths,
              f"the dry run lists {previewed_paths} as deleted, and the console has deleted {deleted_paths}")
