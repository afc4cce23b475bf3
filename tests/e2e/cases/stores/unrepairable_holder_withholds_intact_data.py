"""Detects this fault: a holder that cannot write its repair withholds its intact generations for 60 s at
a time.

Expected: a fetch with --timeout 30 exits 0. With CONTROL=1, the same generations are damaged, and both
stores stay writable.
"""

import os

from harness import NAME, create_network, report_result, require_condition, run_tool, wait_until
from origin_support import IS_CONTROL, start_mesh


def damage_content(data_file, offset):
    os.pwrite(data_file.fileno(), b"bit rot", offset)
    os.fsync(data_file.fileno())


network = create_network()
origins = network.add_origins(2, {"scrub-interval": 2})
start_mesh(origins)
publish = network.publish_content(20_000_000, origins)
router = network.start_router("router", origins)
data_files = [next((origin.store / "content").glob("*.data")).open("r+b") for origin in origins]
if not IS_CONTROL:
    run_tool(f"mount --no-mtab --bind {origins[0].store} {origins[0].store}")
    run_tool(f"mount --no-mtab -o remount,ro,bind {origins[0].store}")
for origin, data_file, offset in zip(origins, data_files, (1_000_000, 15_000_000)):
    damage_content(data_file, offset)
    require_condition(
        wait_until(lambda: "is damaged" in origin.log_path.read_text(), 10),
        f"the scrub of {origin.label} did not find the damage",
    )
fetch = network.fetch_name(NAME, [router], timeout_s=30)
report_result(fetch.sha256 == publish.sha256, f"expected fetch exit 0, got {fetch.format_outcome()}")
