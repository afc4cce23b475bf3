"""Checks a preload and an estimate of an update that a file of the player blocks.

Expected: both exit 0 and name that file in a warning, and the installation exits 6. Once the player has moved
the file, the installation reads the preload.
"""

from pathlib import Path

from harness import report_result, require_success
from studio import count_received_bytes
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
files = {"game": generate_bytes(1), "maps": generate_bytes(2, 2_000_000)}
trees.publish_tree("1.0", {"game": generate_bytes(1), "maps/desert.map": b"map"})
trees.publish_tree("1.1", files, "1.0")
require_success(trees.fetch_tree("1.0", "game"))
custom_path = Path("game/maps/custom.map")
custom_path.write_text("the player's map")
outcomes = [trees.fetch_tree("1.1", "game", options) for options in (["--estimate"], ["--preload"], [])]
custom_path.rename("custom.map")
received_bytes = count_received_bytes(require_success(trees.fetch_tree("1.1", "game")))
report_result([outcome.exit_code for outcome in outcomes] == [0, 0, 6] and received_bytes < 500_000
              and all(custom_path.name in outcome.stderr for outcome in outcomes)
              and not list_wrong_files("game", files),
              f"expected the exits 0, 0 and 6, got {[outcome.format_outcome() for outcome in outcomes]}, "
              f"and then a download of {received_bytes} bytes")
