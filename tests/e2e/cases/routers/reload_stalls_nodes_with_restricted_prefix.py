"""With a restricted prefix in `trust`, a reload blocks a node for a time that is quadratic in the names of
one content.

Promises: docs/deployment.md (SIGHUP reloads `trust` while the node keeps serving), and docs/routing.md,
Limits (4,000,000 catalog entries).
Trigger: one content has 5,000 names, as a base has aliases after hundreds of versions. The nodes trust an
unrelated restricted prefix, and the router gets SIGHUP without any change of its configuration.
Expected: a small fetch that starts after the signal takes under 2 s, and the reload under 1 s of CPU time.

With CONTROL=1, the router does not trust the restricted prefix.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import signal
import subprocess
import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from sizes import IS_CONTROL, get_cpu_time_s, measure_fetch, publish_names, start_origins_in_memory

NAME_COUNT = 5000

network = create_network()
subprocess.run(
    [network.binary, "keygen", "paid", "--restrict=/paid", "--network-key=keys/network.key"],
    check=True,
    capture_output=True,
)
origins = start_origins_in_memory(network, 2)
network.publish_content(1000, origins)
publish_names(origins, "/cilverne/starfall/build-", NAME_COUNT, "equal")
router = network.start_router(
    "router", origins, {"trust": ["keys/publisher.pub", *([] if IS_CONTROL else ["paid/publisher.pub"])]}
)
require_condition(
    wait_until(
        lambda: router.get_status()["catalog"]["name_count"] > NAME_COUNT
        and router.get_status()["catalog"]["is_synchronized"],
        100,
    ),
    "the catalog did not load",
)
load_cpu_s = get_cpu_time_s(router)
router.process.send_signal(signal.SIGHUP)
time.sleep(0.3)
fetch = measure_fetch(network, router, NAME, "output")
wait_until(lambda: "reload" in router.log_path.read_text(), 60)
reload_cpu_s = get_cpu_time_s(router) - load_cpu_s
report_result(
    fetch.exit_code == 0 and fetch.elapsed_s < 2 and reload_cpu_s < 1,
    (
        f"the start needed {load_cpu_s:.1f} s of CPU time and the reload {reload_cpu_s:.1f} s; "
        f"a fetch of 1 kB during the reload: {fetch.format_outcome()}"
    ),
)
