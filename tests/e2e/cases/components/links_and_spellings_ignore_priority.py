"""A link, and a path that differs only in case on exFAT, are displaced instead of overridden.

A pack of higher priority lists the game's link with another target, and on exFAT the game's file in another
spelling. Each fetch of the game takes the path back, and displaces the pack's entry.

Promise: "the highest priority supplies it ... whatever the order of the fetches". docs/components.md states
the limit for links.
Expected: the pack's entries stay, and nothing is displaced. With CONTROL=1, both are files with equal
spelling.
"""

import os
import shutil
from pathlib import Path

from harness import report_result, require_success
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import SymbolicLink


def list_problems(trees, version, game_entries, pack_entries):
    trees.publish_component(f"game/{version}", {"game.bin": b"game", **game_entries})
    trees.publish_component(f"hd/{version}", pack_entries, priority=1)
    fetches = [
        require_success(trees.fetch_component(f"{component}/{version}"))
        for component in ("game", "hd", "game")
    ]
    problems = [f"displaced {Path(path).name}" for fetch in fetches for path in fetch.result["displaced"]]
    for name, entry in pack_entries.items():
        path = OUTPUT / name
        if (SymbolicLink(os.readlink(path)) if path.is_symlink() else path.read_bytes()) != entry:
            problems.append(f"wrong {name}")
    return problems


trees = ComponentNetwork()
problems = list_problems(
    trees,
    1,
    {"textures": b"sd" if IS_CONTROL else SymbolicLink("sd")},
    {"textures": b"hd" if IS_CONTROL else SymbolicLink("hd")},
)
shutil.rmtree(OUTPUT.parent)
Volume("exfat", OUTPUT.parent, 50 << 20)
problems += list_problems(
    trees,
    2,
    {"textures.pak": b"standard"},
    {"textures.pak" if IS_CONTROL else "Textures.pak": b"high definition"},
)
report_result(not problems, f"expected the pack's entries, got {problems}")
