"""Detects this fault: after a version that renames its archives and keeps its program, the switch back to a
channel that the player has used before is installed beside the game, and both sets of archives stay.

Every version has its predecessor as `--base`, and every fetch is by channel. In "leave", the beta renames the
archives and the player returns to stable. In "rejoin", stable renames them and the player rejoins the beta.

Expected: the output has only the files of the last version. With CONTROL=1, the program changes too.
"""

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, read_tree
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes


def make_game(program_seed, archive_tag):
    return {"game": Executable(generate_bytes(program_seed)),
            **{f"data/{index}-{archive_tag}.pak": generate_bytes(f"archive{index}") for index in range(5)}}


def install_target(channel, label, output):
    trees.set_channel(channel, label)
    name = require_success(trees.fetch_tree(channel, output)).result["name"]
    require_condition(name.endswith(label), f"expected {label} from {channel}, got {name}")


REPACKED_GAME = make_game(3 if IS_CONTROL else 2, "b")
HISTORIES = {
    "leave": [("stable", "1.0", make_game(1, "a")), ("beta", "beta-1.1", make_game(2, "a")),
              ("beta", "beta-1.2", REPACKED_GAME), ("stable", "1.0", make_game(1, "a"))],
    "rejoin": [("live", "stable/1.0", make_game(1, "a")), ("test", "beta/1.1", make_game(2, "a")),
               ("live", "stable/1.1", {**make_game(2, "a"), "notes.txt": b"1.1"}),
               ("live", "stable/1.2", REPACKED_GAME), ("test", "beta/1.3", make_game(4, "c"))],
}

trees = TreeNetwork()
set_components({label: "game" for history in HISTORIES.values() for _, label, _ in history})
stale_paths = {}
for output, history in HISTORIES.items():
    published_labels = [None]
    for channel, label, files in history:
        label = f"{output}/{label}"
        if label not in published_labels:
            trees.publish_tree(label, files, published_labels[-1])
            published_labels.append(label)
        install_target(f"{output}/{channel}", label, output)
    stale_paths[output] = sorted(set(read_tree(output)) - set(files))
report_result(not any(stale_paths.values()), f"expected no stale file after exit 0, got {stale_paths}")
