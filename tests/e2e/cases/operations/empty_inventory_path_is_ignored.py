"""Detects this fault: `prefetch --all --inventory ""` exits 0 without any inventory.

Expected: exit 2, as for every other path that names no router. CONTROL=1 gives a path that does not
exist.
"""

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result
from operations import IS_CONTROL, run_rankcast, wait_until_ready

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)
prefetch = run_rankcast(
    network.binary,
    "prefetch",
    NAME,
    "--all",
    "--quiet",
    "--via",
    router,
    "--inventory",
    "routers.txt" if IS_CONTROL else "",
    *NETWORK_KEY_ARGUMENTS,
)
report_result(prefetch.exit_code == 2, f"prefetch: {prefetch.format_outcome()}")
