"""Detects this fault: after a key rotation, a live version's damaged data is never repaired, although two
intact holders are up.

Expected: the origin reports no damaged content within 60 s, and then serves version 2 alone. With
CONTROL=1, the origins keep trusting the old key as well.
"""

import os
import time
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, create_network, report_result
from harness import require_condition, require_success, wait_until
from origin_support import IS_CONTROL, start_mesh


def publish_directory(directory, name, key_directory, arguments=()):
    return require_success(
        network.run_command(
            "publish",
            origins,
            [
                directory,
                name,
                "--quiet",
                *arguments,
                "--key",
                f"{key_directory}/publisher.key",
                *NETWORK_KEY_ARGUMENTS,
            ],
        )
    )


network = create_network()
network.generate_keys("old-keys")
origins = network.add_origins(
    3, {"trust": ["old-keys/publisher.pub", "keys/publisher.pub"], "scrub-interval": 2}
)
start_mesh(origins)
common_bytes = network.rng.randbytes(30_000_000)
for directory in map(Path, ("build1", "build2")):
    directory.mkdir()
    (directory / "common").write_bytes(common_bytes)
    (directory / f"{directory}-only").write_bytes(network.rng.randbytes(10_000_000))
base_publish = publish_directory("build1", "/game/1", "old-keys")
publish_directory("build2", "/game/2", "old-keys", ["--base", "/game/1"])
publish_directory("build2", "/game/2", "keys", ["--base", "/game/1", "--trust", "old-keys/publisher.pub"])
for origin in origins:
    origin.reload_trust(["old-keys", "keys"] if IS_CONTROL else ["keys"])
time.sleep(1)

damaged_origin = origins[0]
os.truncate(damaged_origin.store / "content" / f"{base_publish.result['content_id']}.data", 0)
require_condition(
    wait_until(lambda: "is damaged" in damaged_origin.log_path.read_text(), 15), "the scrub found no damage"
)
is_repaired = wait_until(lambda: not damaged_origin.get_status()["store"]["damaged_contents"], 60)
print(damaged_origin.get_status()["transfers"])
for origin in origins[1:]:
    origin.kill_process()
fetch = network.run_command(
    "fetch", [damaged_origin], ["/game/2", "--quiet", *TRUST_ARGUMENTS, "--output", "output"]
)
report_result(
    is_repaired and fetch.exit_code == 0,
    (
        f"expected a repair within 60 s and fetch exit 0 from that origin; got is_repaired={is_repaired} and "
        f"{fetch.format_outcome()}"
    ),
)
