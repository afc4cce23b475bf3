"""Detects this fault: a cancelled version keeps its rollback delta after the cleanup
of another product.

Expected: the unpublish of a version that was never released removes its rollback delta (docs/updates.md).
CONTROL=1 keeps the base of the other product.
"""

import time

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def measure_store_bytes():
    paths = (studio.origins[0].store / "content").rglob("*")
    return sum(path.stat().st_blocks * 512 for path in paths if path.is_file())


studio = Studio(2)
level = generate_bytes(1, 6_000_000)
studio.publish_tree("game-1", {"level": level})
initial_bytes = measure_store_bytes()
studio.publish_tree(
    "game-2",
    {"level": generate_bytes(2, 1_000_000) + level[1_000_000:]},
    "--base",
    get_name("game-1"),
    "--embargo",
)
studio.publish_tree("tool-1", {"tool": b"1"})
studio.publish_tree("tool-2", {"tool": b"2"}, "--base", get_name("tool-1"))
if not IS_CONTROL:
    studio.require_command("unpublish", get_name("tool-1"))
studio.require_command("unpublish", get_name("game-2"))
time.sleep(2)
remaining_bytes = measure_store_bytes() - initial_bytes
report_result(remaining_bytes < 500_000, f"expected less than 500000 bytes to remain, got {remaining_bytes}")
