"""Detects this fault: behind a saturated uplink, consoles that share one address (carrier-grade NAT)
receive nothing for over 60 s, and exit 3.

Expected: no fetch exits 3 with the default --timeout of 60 s. CONTROL=1 gives each of the 80 consoles its
own address.
"""

import os
import time
from pathlib import Path

from harness import (
    NAME,
    create_network,
    mount_tmpfs,
    report_result,
    require_condition,
    require_success,
    wait_until,
)
from crowd import IS_CONTROL, get_console_address

OTHER_CONSOLE_COUNT, SHARED_CONSOLE_COUNT = int(os.environ.get("OTHER_CONSOLE_COUNT", 30)), 80

network = create_network()
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 30)
origins = network.start_origins(2)
publish = network.publish_content(2_000_000, origins)
for index in range(OTHER_CONSOLE_COUNT):
    require_success(
        network.publish_file(network.create_source(10_000_000), f"/cilverne/title/{index}", origins)
    ).file_path.unlink()
uplink = network.add_link(origins[0], 20, 30, buffer_ms=100)
router = network.start_router("edge", [uplink])
require_condition(
    wait_until(lambda: router.get_status()["catalog"]["is_synchronized"], 10), "the router has no catalog"
)
other_fetches = [
    network.start_fetch(
        f"/cilverne/title/{index}",
        [f"{router},source={get_console_address(index, 1)}"],
        Path(f"outputs/other{index}"),
        timeout_s=60,
    )
    for index in range(OTHER_CONSOLE_COUNT)
]
time.sleep(4)
fetches = [
    network.start_fetch(
        NAME,
        [f"{router},source={get_console_address(index if IS_CONTROL else 0)}"],
        Path(f"outputs/patch{index}"),
        timeout_s=60,
    )
    for index in range(SHARED_CONSOLE_COUNT)
]
wait_until(lambda: all(fetch.process.poll() is not None for fetch in fetches), 85)
failures = [fetch for fetch in fetches if fetch.wait_for_exit(0.01).sha256 != publish.sha256]
print((failures or fetches)[0].format_outcome())
report_result(
    not failures,
    f"expected {SHARED_CONSOLE_COUNT} complete fetches of 2 MB, got {SHARED_CONSOLE_COUNT - len(failures)}",
)
