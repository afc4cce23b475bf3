"""Detects this fault: an expansion that is fetched through its own channel deletes the game, although a
fetch by its name would not.

Expected: the game keeps all its files. CONTROL=1 fetches the same versions by their names.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
game = {
    "game.bin": Executable(generate_bytes(1)),
    "crash-reporter": Executable(generate_bytes(2)),
    **{f"data/{index}.pak": generate_bytes(10 + index, 400_000) for index in range(10)},
}
expansions = {
    "441": {"dlc/moon.pak": generate_bytes(3, 1_000_000), "readme.txt": b"Moon pack\n"},
    "442": {"dlc/mars.pak": generate_bytes(4, 1_000_000), "crash-reporter": game["crash-reporter"]},
}
trees.publish_tree("apps/440/0.9", {**game, "readme.txt": b"Early access\n"})
for number, entries in {"440": game, **expansions}.items():
    trees.publish_tree(f"apps/{number}/1.0", entries, "apps/440/0.9" if number == "440" else None)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")

last_component = "1.0" if os.environ.get("CONTROL") else "stable"
lost_counts = {}
for number in expansions:
    output = Path(f"starfall-{number}")
    require_success(trees.fetch_tree(f"apps/440/{last_component}", output))
    fetch = trees.fetch_tree(f"apps/{number}/{last_component}", output)
    lost_counts[number] = len(list_wrong_files(output, game))
    print(
        f"apps/{number}/{last_component}: {fetch.format_outcome()}; {lost_counts[number]} files of the game"
        " deleted"
    )
report_result(
    not any(lost_counts.values()),
    f"expected 0 of the game's {len(game)} files to be deleted, got {lost_counts}",
)
