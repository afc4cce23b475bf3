"""Detects this fault: a fetch of a single file exits 6 if a backup has restored the output during its wait,
and its channel then moves to a version with the same bytes.

Expected: exit 0, for a plain and a packed version. CONTROL=1 leaves the output alone.
"""

import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL
from outputs import publish_single_file
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
content = generate_bytes(1)
publish_single_file(trees, "1", content)
publish_single_file(trees, "2", generate_bytes(2), arguments=["--embargo"])
outcomes = {}
for label, arguments in (("plain", []), ("packed", ["--compression-level", "1"])):
    output = Path(f"{label}.bin")
    require_success(trees.fetch_tree("1", output))
    publish_single_file(trees, label, content, arguments=arguments)
    trees.set_channel(f"{label}-channel", "2")
    fetch = trees.start_fetch(f"{label}-channel", output, ["--wait"])
    deadline = time.monotonic() + 30
    while not Path(f"{output}.rankcast-part").exists():
        require_condition(time.monotonic() < deadline, "the fetch has not started")
        time.sleep(0.05)
    time.sleep(0.3)
    if not IS_CONTROL:
        Path("restored.bin").write_bytes(content)
        Path("restored.bin").rename(output)
    trees.set_channel(f"{label}-channel", label)
    outcomes[label] = fetch.wait_for_exit()
report_result(all(outcome.exit_code == 0 for outcome in outcomes.values()),
              f"expected exit 0, got {[outcome.format_outcome() for outcome in outcomes.values()]}")
