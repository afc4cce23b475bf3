"""Detects this fault: detects this fault: a publisher key that a majority has removed is served again
during a disk replacement.

Expected: no fetch of the name exits 0. With CONTROL=1, the origin restarts with its old disk.
"""

import time
from pathlib import Path

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import (
    IS_CONTROL,
    replace_disk,
    restart_daemon,
    run_fetch,
    run_studio_command,
    wait_until_ready,
)
from origin_support import publish_small_names, start_mesh

NAME = "/game/malicious"
TRUST_SETTINGS = {"trust": ["stolen/publisher.pub", "keys/publisher.pub"]}


def get_fetch_exit_code():
    Path("output").unlink(missing_ok=True)
    return run_fetch(
        network.binary, [router], NAME, "output", key_directories=["stolen"], timeout_s=2
    ).exit_code


network = create_network()
network.generate_keys("stolen")
origins = network.add_origins(3, TRUST_SETTINGS)
start_mesh(origins)
router = network.start_router("edge", origins, TRUST_SETTINGS)
publish_small_names(network, origins, 200)
require_success(
    run_studio_command(
        network.binary, origins, "publish", network.create_source(1000), NAME, key_directory="stolen"
    )
)
wait_until_ready(*origins, router)
for origin in origins[:2]:
    origin.reload_trust(["keys"])
require_condition(wait_until(lambda: get_fetch_exit_code() == 5, 5), "the router did not refuse the key")
(restart_daemon if IS_CONTROL else replace_disk)(origins[1])
start_time = time.monotonic()
success_times_s = []
while (elapsed_s := time.monotonic() - start_time) < 8:
    if get_fetch_exit_code() == 0:
        success_times_s.append(elapsed_s)
    time.sleep(0.05)
report_result(
    not success_times_s,
    (
        f"expected no fetch with exit 0, got {len(success_times_s)}, "
        f"the last {max(success_times_s, default=0):.1f} s after the start of the origin"
    ),
)
