"""The first update of another downloader's installation keeps a dropped file, without a warning.

The player has version 1. Version 2 only deletes a plug-in, so its hashes all match too, and it is compared
first. The update to version 3 replaces version 2, and no later update removes the plug-in.

Promise: docs/components.md ("To migrate players from another downloader, publish each build that they can
have, in one chain of `--base`"). That page documents the order of the comparison, but not this result.
Expected: the plug-in is deleted, or the fetch warns. With CONTROL=1, version 2 also changes a file.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import write_tree

trees = ComponentNetwork()
files = {"game.bin": b"build 1", "plugins/faulty.dll": b"faulty"}
trees.publish_component("game/1", files)
trees.publish_component("game/2", {"game.bin": b"build 2" if IS_CONTROL else b"build 1"}, "game/1")
trees.publish_component("game/3", {"game.bin": b"build 3"}, "game/2")
write_tree(OUTPUT, files)
fetch = require_success(trees.fetch_component("game/3"))
has_plugin = (OUTPUT / "plugins/faulty.dll").exists()
report_result(not has_plugin or "the other files of" in fetch.stderr,
              f"the plug-in {'stays' if has_plugin else 'is deleted'}; fetch: {fetch.format_outcome()}")
