"""A router stays within its memory limit."""
import resource

import pytest
from harness import wait_until
from harness.processes import has_sanitizer

MIB = 1 << 20

pytestmark = pytest.mark.skipif(has_sanitizer(), reason="a sanitizer changes the use of memory")


@pytest.mark.parametrize("limit_time", ["before_start", "after_start"])
def test_router_reduces_its_cache_to_an_address_space_limit(network, limit_time):
    network.start_origins()
    router = network.start_router()
    if limit_time == "before_start":
        router.terminate()
        router.arguments[:0] = ["prlimit", f"--as={256 * MIB}"]
        router.restart()
    else:
        resource.prlimit(router.popen.pid, resource.RLIMIT_DATA, (256 * MIB, 256 * MIB))
    wait_until(lambda: "of --cache-size" in router.read_stderr(), "a warning")
    network.fetch_content(network.publish_content(140 * MIB), [router])
    assert router.get_metric("rankcast_cache_capacity_bytes") == 16 * MIB
