"""Detects this fault: `--estimate` shows the whole size of a plain file as its download, although the output
or the preload has all generations but one.

Expected: `download_bytes` is that of the differing generations. CONTROL=1 starts without an output.
"""

from pathlib import Path

from harness import flip_bit, report_result, require_success
from operations import IS_CONTROL
from outputs import publish_single_file
from tree_network import TreeNetwork, generate_bytes

SIZE_BYTES, GENERATION_BYTES = 5_000_000, 256 << 10

trees = TreeNetwork()
content = generate_bytes(1, SIZE_BYTES)
publish_single_file(trees, "1", content)
expected_sizes = {"missing": SIZE_BYTES}
if not IS_CONTROL:
    for name, output_bytes in {"equal": content, "damaged": content, "short": content[:1_100_000]}.items():
        Path(name).write_bytes(output_bytes)
    flip_bit(Path("damaged"), 3_000_000)
    require_success(trees.fetch_tree("1", "preloaded", ["--preload"]))
    expected_sizes |= {
        "equal": 0,
        "damaged": GENERATION_BYTES,
        "short": SIZE_BYTES - 4 * GENERATION_BYTES,
        "preloaded": 0,
    }
results = {
    name: require_success(trees.fetch_tree("1", name, ["--estimate"])).result for name in expected_sizes
}
sizes = {name: result["download_bytes"] for name, result in results.items()}
has_disk_sizes = all(
    result["disk_bytes"] == (0 if name == "equal" else SIZE_BYTES) for name, result in results.items()
)
report_result(
    sizes == expected_sizes and has_disk_sizes,
    f"expected {expected_sizes}, got {sizes}, has_disk_sizes={has_disk_sizes}",
)
