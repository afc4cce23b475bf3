"""Detects this fault: `publish --base` warns that a rollback has no delta, although
it has published it.

Expected: the rollback is small, and `publish` does not warn of it. CONTROL=1 keeps the router running.
"""

import time

from harness import create_network, report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 3_000_000


class StarStudio(Studio):
    """The origins have no peers."""

    def __init__(self):
        self.network = create_network()
        self.origins = self.network.add_origins(3)
        for origin in self.origins:
            origin.start_process()
        self.router = self.network.start_router("edge", self.origins)
        wait_until_ready(*self.origins, self.router)


studio = StarStudio()
assets = generate_bytes(1, SIZE_BYTES)
studio.publish_tree("1.0", {"assets.pak": assets})
if not IS_CONTROL:
    studio.router.kill_process()
time.sleep(5)
publish = studio.publish_tree(
    "1.1", {"assets.pak": flip_scattered_bits(assets, 1)}, "--base", get_name("1.0")
)
studio.router.restart_process()
wait_until_ready(studio.router)
require_success(studio.fetch_name(get_name("1.1"), "game"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("1.0"), "game")))
report_result(
    received_bytes < SIZE_BYTES / 10 and "a rollback to" not in publish.stderr,
    f"the rollback received {received_bytes} bytes; publish: {publish.format_outcome()}",
)
