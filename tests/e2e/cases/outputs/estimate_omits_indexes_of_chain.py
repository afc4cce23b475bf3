"""Detects this fault: `--estimate` omits the indexes that an update over skipped versions downloads.

A console with version 1.0 of a game with a large index fetches 1.2. Each version changes only the program.

Expected: the fetch receives at most 1.7 times `download_bytes`. With CONTROL=1, the console has 1.1.
"""

from harness import report_result, require_success
from studio import IS_CONTROL, count_received_bytes
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
assets = {f"assets/{generate_bytes(index, 120).hex()}": b"" for index in range(600)}
for number in range(3):
    trees.publish_tree(f"1.{number}", {**assets, "game": Executable(b"game %d" % number)},
                       f"1.{number - 1}" if number else None)
require_success(trees.fetch_tree("1.1" if IS_CONTROL else "1.0", "game"))
download_bytes = require_success(trees.fetch_tree("1.2", "game", ["--estimate"])).result["download_bytes"]
received_bytes = count_received_bytes(require_success(trees.fetch_tree("1.2", "game")))
report_result(received_bytes <= 1.7 * download_bytes,
              f"download_bytes is {download_bytes}, and the fetch has received {received_bytes}")
