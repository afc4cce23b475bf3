"""Detects this fault: a fetch of the language pack "1.0-german" exits 0 and deletes the whole game.

The pack overwrites one file of the game. Version 1.1 has 1.0 as `--base`, and is fetched once by its name.
It then replaces the pack's record instead of that of 1.0, and the two products share one record for good.

Expected: the game keeps all its files. CONTROL=1 names the pack "german".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
pack_label = "german" if IS_CONTROL else "1.0-german"
game = {"game": Executable(generate_bytes(1)), "voice.pak": generate_bytes("english")}
game.update({f"data/{index}.pak": generate_bytes(index) for index in range(8)})
trees.publish_tree("1.0", game)
trees.publish_tree(pack_label, {"voice.pak": generate_bytes("german")})
game["game"] = Executable(generate_bytes(2))
game["data/8.pak"] = game.pop("data/0.pak")
trees.publish_tree("1.1", game, "1.0")
trees.set_channel("stable", "1.0")
for label in ("stable", pack_label, "1.1"):
    require_success(trees.fetch_tree(label, "starfall"))
trees.set_channel("stable", "1.1")
for label in ("stable", pack_label):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(game) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
