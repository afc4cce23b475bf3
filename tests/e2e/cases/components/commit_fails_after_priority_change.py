"""Without any fault, `commit` installs one of two staged components and then exits 6, if their priorities
have changed.

The game's unchanged file is overridden when it is staged, so its plan keeps it. The pack's commit comes
first, and still overrides the old game. The new game then has the higher priority, but its plan expects its
bytes at the path.

Promise: `commit` "installs all staged versions" (docs/components.md). docs/cli.md allows exit 6 only for a
changed file.
Expected: exit 0 with the game's file, in both orders of staging. With CONTROL=1, the pack keeps its priority.
"""

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"build 1", "textures.pak": b"standard"})
trees.publish_component(
    "game/2", {"game.bin": b"build 2", "textures.pak": b"standard"}, "game/1", priority=20
)
trees.publish_component("hd/1", {"textures.pak": b"hd 1"}, priority=30)
trees.publish_component("hd/2", {"textures.pak": b"hd 2"}, "hd/1", priority=30 if IS_CONTROL else 10)
problems = []
for labels in (("game/2", "hd/2"), ("hd/2", "game/2")):
    require_success(trees.run_offline_command("discard"))
    trees.install_components("game/1", "hd/1")
    trees.stage_components(*labels)
    commit = trees.run_offline_command("commit")
    if commit.exit_code != 0 or (OUTPUT / "textures.pak").read_bytes() != (
        b"hd 2" if IS_CONTROL else b"standard"
    ):
        problems.append(f"{commit.format_outcome()} with {trees.list_installed_labels()}")
report_result(not problems, f"expected two complete commits, got {problems or 'both'}")
