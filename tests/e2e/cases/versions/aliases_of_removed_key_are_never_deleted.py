"""Detects this fault: after a key rotation, the unpublish of old versions leaves their data on every
origin, and `purge` cannot delete it.

Expected: no content file remains after both unpublishes and a purge. With CONTROL=1, the origins keep
trusting the old key as well.
"""

import time
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success, wait_until
from origin_support import IS_CONTROL, list_data_files, start_mesh


def publish_with_old_key(name, arguments=()):
    Path("build/version").write_bytes(network.rng.randbytes(500_000))
    require_success(
        network.run_command(
            "publish",
            origins,
            ["build", name, "--quiet", *arguments, "--key", "old-keys/publisher.key", *NETWORK_KEY_ARGUMENTS],
        )
    )


def count_allocated_bytes(origin):
    return sum(path.stat().st_blocks * 512 for path in (origin.store / "content").glob("*.data"))


network = create_network()
network.generate_keys("old-keys")
origins = network.add_origins(3, {"trust": ["old-keys/publisher.pub", "keys/publisher.pub"]})
start_mesh(origins)
Path("build").mkdir()
Path("build/assets").write_bytes(network.rng.randbytes(10_000_000))
publish_with_old_key("/game/1")
publish_with_old_key("/game/2", ["--base", "/game/1"])
for origin in origins:
    origin.reload_trust(["old-keys", "keys"] if IS_CONTROL else ["keys"])
time.sleep(1)

for name in ("/game/2", "/game/1", "/game/2"):
    print(f"unpublish {name}: {require_success(network.unpublish_name(name, origins)).format_outcome()}")
print(f"purge: {require_success(network.purge_uploads(origins)).format_outcome()}")
is_deleted = wait_until(lambda: not any(map(list_data_files, origins)), 5)
report_result(
    is_deleted, f"expected no content, got {[count_allocated_bytes(origin) for origin in origins]} bytes"
)
