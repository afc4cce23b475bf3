"""Detects this fault: two language packs that once had equal paths delete each other in later versions.

Each has its own channel. The French pack is installed as its second version, which has the first as
`--base`. The next versions of both move to separate directories.

Expected: both packs keep their files. With CONTROL=1, the second French version has no `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()


def make_pack(directory, seed):
    return {f"{directory}/{index}.pak": generate_bytes(10 * seed + index) for index in range(4)}


german_pack, french_pack = make_pack("de", 4), make_pack("fr", 5)
trees.publish_tree("game", {"game": Executable(generate_bytes(1))})
trees.publish_tree("voice/de/1", make_pack("voice", 1))
trees.publish_tree("voice/fr/1", make_pack("voice", 2))
trees.publish_tree("voice/fr/2", make_pack("voice", 3), None if IS_CONTROL else "voice/fr/1")
trees.publish_tree("voice/de/2", german_pack, "voice/de/1")
trees.publish_tree("voice/fr/3", french_pack, "voice/fr/2")
require_success(trees.fetch_tree("game", "starfall"))
for channel, number in (("de", 1), ("fr", 2), ("de", 2), ("fr", 3)):
    trees.set_channel(channel, f"voice/{channel}/{number}")
    require_success(trees.fetch_tree(channel, "starfall"))
lost_paths = sorted({*german_pack, *french_pack} - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file of either pack after exit 0, got {lost_paths}")
