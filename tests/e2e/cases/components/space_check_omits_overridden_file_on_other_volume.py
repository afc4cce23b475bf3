"""An update downloads everything and then exits 6, because the space check omits a copy to the output's
volume.

The player has moved `data/` to a larger disk, and a pack overrides a file there. The game's new 9 MB version
of that file is staged on the larger disk, but must end in `.rankcast-overridden`, whose disk has 3 MiB free.

Promise: a fetch "exits 6 before its download" if a volume lacks space, "with the missing amount"
(docs/updates.md).
Expected: exit 0, or exit 6 without a staged file. CONTROL=1 leaves 20 MiB free.
"""

import shutil
from pathlib import Path

from harness import report_result
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume, find_files_with_content
from tree_network import generate_bytes

trees = ComponentNetwork()
new_content = generate_bytes(3, 9_000_000)
trees.publish_component("game/1", {"data/textures.pak": generate_bytes(1, 9_000_000)})
trees.publish_component("game/2", {"data/textures.pak": new_content}, "game/1")
trees.publish_component("hd/1", {"data/textures.pak": generate_bytes(2)}, priority=1)
volume = Volume("ext4", OUTPUT.parent, 60 << 20, "-m 0")
trees.install_components("game/1", "hd/1")
shutil.move(OUTPUT / "data", "moved")
(OUTPUT / "data").symlink_to(Path("moved").absolute())
volume.fill_volume((20 if IS_CONTROL else 3) << 20)
fetch = trees.fetch_component("game/2")
has_downloaded = bool(find_files_with_content("moved", new_content))
report_result(fetch.exit_code == 0 or (fetch.exit_code == 6 and not has_downloaded),
              f"got {fetch.format_outcome()}, {'after' if has_downloaded else 'without'} a staged download")
