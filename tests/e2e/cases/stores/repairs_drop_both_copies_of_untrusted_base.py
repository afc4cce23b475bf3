"""Detects this fault: detects this fault: after two repairs, a base is unavailable for good although
every generation is intact on a running origin.

Expected: a fetch of version 1 exits 0. With CONTROL=1, the reused part is not damaged.
"""

import time
from pathlib import Path

from harness import create_network, flip_bit, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, run_fetch, run_studio_command, wait_until_ready
from origin_support import start_mesh

network = create_network()
network.generate_keys("old")
origins = network.add_origins(2, {"trust": ["old/publisher.pub", "keys/publisher.pub"], "scrub-interval": 2})
start_mesh(origins)
Path("build").mkdir()
Path("build/assets").write_bytes(network.rng.randbytes(8_000_000))
Path("build/videos").write_bytes(network.rng.randbytes(4_000_000))
require_success(
    run_studio_command(network.binary, origins, "publish", "build", "/game/1", key_directory="old")
)
base_paths = [
    max(origin.store.glob("content/*.data"), key=lambda path: path.stat().st_size) for origin in origins
]
Path("build/videos").unlink()
require_success(
    run_studio_command(
        network.binary,
        origins,
        "publish",
        "build",
        "/game/2",
        "--base",
        "/game/1",
        "--trust",
        "old/publisher.pub",
    )
)
wait_until_ready(*origins)
for origin in origins:
    origin.reload_trust(["keys"])
time.sleep(1)
for index, (origin, base_path) in enumerate(zip(origins, base_paths)):
    flip_bit(base_path, 9_500_000 + index * 1_000_000)
    if not IS_CONTROL:
        flip_bit(base_path, 2_000_000 + index * 1_000_000)
        require_condition(
            wait_until(lambda: "is damaged" in origin.log_path.read_text(), 10),
            f"the scrub of {origin.label} did not find the damage",
        )
        wait_until(lambda: not origin.get_status()["store"]["damaged_contents"], 3)
for origin in origins:
    origin.reload_trust(["keys", "old"])
time.sleep(1)
fetch = run_fetch(network.binary, origins, "/game/1", "output", key_directories=["old"], timeout_s=12)
report_result(fetch.exit_code == 0, f"expected fetch exit 0, got {fetch.format_outcome()}")
