"""Detects this fault: an update downloads its deltas again if its channel moves to an identical version.

The console has version 1, and installs version 3 over a chain of two deltas. After 80% of the download, the
studio promotes the release candidate: it points the channel at another name with the same content. The output
starts again, and loses the first delta, which was in a temporary file.

Expected: the fetch receives at most 25% more than `--estimate` has shown. CONTROL=1 leaves the channel.
"""

import os
import time

from harness import report_result, require_condition, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

FILE_COUNT, FILE_BYTES, RATE_LIMIT_BPS = 12, 2_000_000, 16_000_000


def edit_version(version, seed, size_bytes):
    """Changes `size_bytes` of every 10,000 bytes of each level."""
    edited_version = dict(version)
    for index in range(FILE_COUNT):
        content = bytearray(version[f"level{index}.pak"])
        for offset in range(0, FILE_BYTES, 10_000):
            content[offset:offset + size_bytes] = generate_bytes(f"{seed} {index} {offset}", size_bytes)
        edited_version[f"level{index}.pak"] = bytes(content)
    return edited_version


trees = TreeNetwork()
first_version = {f"level{index}.pak": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
first_version["game"] = Executable(generate_bytes(100))
second_version = edit_version(first_version, 2, 4000)
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
for label in ("3-rc", "3"):
    trees.publish_tree(label, edit_version(second_version, 3, 100), "2")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "3-rc")
estimate = require_success(trees.fetch_tree("3-rc", "starfall", ["--estimate"]))
download_bytes = estimate.result["download_bytes"]

fetch = trees.start_fetch("stable", "starfall", ["--rate-limit", f"{RATE_LIMIT_BPS // 1_000_000}Mbit/s"])
time.sleep(0.8 * download_bytes * 8 / RATE_LIMIT_BPS)
if not os.environ.get("CONTROL"):
    trees.set_channel("stable", "3")
require_condition(fetch.process.poll() is None, "the fetch has ended before the change of the channel")
received_bytes = require_success(fetch.wait_for_exit()).result["paths"][0]["bytes_received"]
report_result(received_bytes <= 1.25 * download_bytes,
              f"expected about {download_bytes} bytes, received {received_bytes} in {fetch.elapsed_s:.1f} s")
