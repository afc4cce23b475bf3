"""Detects this fault: the unpublish of an unrelated name cancels a running `publish --base`, although
that base is published.

Expected: the publishes of version 3 exit 0 while a cleanup job unpublishes names of another game. With
CONTROL=1, version 1 stays published.
"""

import threading
from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_success
from origin_support import IS_CONTROL, start_mesh

PUBLISH_COUNT = 6


def publish_version(name, base_name, endpoints):
    Path("build", name.replace("/", "-")).write_bytes(network.rng.randbytes(100_000))
    base_arguments = ["--base", base_name] if base_name else []
    return network.run_command(
        "publish", endpoints, ["build", name, "--quiet", *base_arguments, *PUBLISHER_ARGUMENTS], timeout_s=20
    )


def run_cleanup_job():
    while True:
        network.unpublish_name("/other-game/nightly", origins)


network = create_network()
origins = network.add_origins(3)
start_mesh(origins)
studio_links = [network.add_link(origin, mbps=1000, rtt_ms=40) for origin in origins[:2]]
Path("build").mkdir()
Path("build/assets").write_bytes(network.rng.randbytes(8_000_000))
require_success(network.publish_file(network.create_source(1000), "/other-game/nightly", origins))
require_success(publish_version("/game/1", None, origins))
require_success(publish_version("/game/2", "/game/1", origins))
if not IS_CONTROL:
    require_success(network.unpublish_name("/game/1", origins))

threading.Thread(target=run_cleanup_job, daemon=True).start()
publishes = [publish_version(f"/game/3.{index}", "/game/2", studio_links) for index in range(PUBLISH_COUNT)]
failures = [publish for publish in publishes if publish.exit_code != 0]
report_result(
    not failures,
    f"expected 0 of {PUBLISH_COUNT} publishes to fail, got {len(failures)}"
    + (f"; {failures[0].format_outcome()}" if failures else ""),
)
