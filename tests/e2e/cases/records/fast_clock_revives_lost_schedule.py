"""Detects this fault: after two restores of all origins within an hour, one clock that is 60 s ahead lets a
router's lost schedule override a postponement.

Trigger: the postponement follows the second restore within 60 s, and an origin with a correct clock restarts
before the router returns.

Expected: the name keeps the postponed time. With CONTROL=1, all clocks are correct.
"""

import os
import shutil
import signal
import time

from harness import NAME, build_preload_environment, create_network, report_result, require_success
from operations import IS_CONTROL, restart_daemon, run_studio_command, wait_until_ready
from origin_support import back_up_stores, recover_history, restore_stores

POSTPONED_TIME = "2101-03-01T17:00:00Z"
FAST_CLOCK_SOURCE = r"""
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* value) {
  int result = ((int (*)(clockid_t, struct timespec*))dlsym(RTLD_NEXT, "clock_gettime"))(clock, value);
  if (clock == CLOCK_REALTIME) value->tv_sec += 60;
  return result;
}
"""


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
run_command("publish", network.create_source(1000), NAME, "--embargo")
back_up_stores(origins)
restore_stores(origins)
router = network.start_router("edge", origins)
wait_until_ready(router)
for day in range(1, 4):
    run_command("release", NAME, "--at", f"2100-03-0{day}T17:00:00Z")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
for origin in origins:
    origin.kill_process()
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
for origin in origins:
    if origin is origins[2] and not IS_CONTROL:
        os.environ.update(build_preload_environment(FAST_CLOCK_SOURCE))
    origin.start_process()
os.environ.pop("LD_PRELOAD", None)
wait_until_ready(*origins)
recover_history(origins)
run_command("release", NAME, "--at", POSTPONED_TIME)
time.sleep(1)
restart_daemon(origins[0])
wait_until_ready(*origins)
router.process.send_signal(signal.SIGCONT)
time.sleep(8)
release_time = run_command("embargoes").result["publications"][0]["release_at"]
report_result(release_time == POSTPONED_TIME, f"expected {POSTPONED_TIME}, got {release_time}")
