"""Detects this fault: with three of five origins running, one slow clock delays a scheduled release.

Two origins stop before `release --at`. The clock of one of the other three is an hour behind.
Expected: two running origins have reached the time, so a fetch succeeds 4 s after it.
With CONTROL=1, all clocks are correct.
"""

import os
import time

from harness import build_preload_environment, create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from studio import format_time

NAME = "/cilverne/starfall/2.0"
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME) time->tv_sec -= 3600;
  return result;
}
"""

network = create_network()
origins = network.add_origins(5)
preload_environment = {} if IS_CONTROL else build_preload_environment(CLOCK_SOURCE)
os.environ.update(preload_environment)
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
    os.environ.pop("LD_PRELOAD", None)
survivors = origins[:3]
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
source = network.create_source(1000)
require_success(run_studio_command(network.binary, survivors, "publish", source, NAME, "--embargo"))
for origin in origins[3:]:
    stop_daemon(origin)
release_time = time.time() + 4
require_success(
    run_studio_command(network.binary, survivors, "release", NAME, "--at", format_time(release_time)))
time.sleep(release_time + 4 - time.time())
fetch = network.fetch_name(NAME, [router])
report_result(fetch.exit_code == 0, f"expected exit 0 at 4 s after the release, got {fetch.format_outcome()}")
