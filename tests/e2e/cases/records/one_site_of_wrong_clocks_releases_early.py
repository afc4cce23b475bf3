#!/usr/bin/env python3
"""Two wrong clocks among five origins end an embargo early, if the three correct ones are further away.

Two origins share a site, whose clocks are one hour ahead. The other three have correct clocks, and a round
trip of 80 ms to that site. All five are up and connected. `release --at` names a time in 30 minutes.
Expected: only a minority of the clocks has reached that time, so a fetch exits 5 for the next 5 s.
CONTROL=1 gives only one origin of the site a wrong clock.
"""

import os
import time

from harness import (PUBLISHER_ARGUMENTS, TRUST_ARGUMENTS, build_preload_environment, create_network,
                     report_result, require_condition, require_success)
from origin_support import IS_CONTROL, wait_until_current
from studio import format_time, generate_bytes, get_name, write_tree

RTT_MS = 80
RELEASE_DELAY_S = 1800
EXIT_EMBARGOED = 5
NAME = get_name("2.0")
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""

network = create_network()
origins = network.add_origins(5)
site_origins, distant_origins = origins[:2], origins[2:]
for origin in distant_origins:
    origin.settings["peer"] = [peer.address for peer in distant_origins]
    origin.start_process()
router = network.start_router("edge", distant_origins)
for origin in site_origins:
    origin.settings["peer"] = [peer.address for peer in site_origins]
    for peer in distant_origins:
        network.connect_daemons(origin, peer, 100, RTT_MS)
os.environ.update(build_preload_environment(CLOCK_SOURCE))
site_origins[0].start_process()
if IS_CONTROL:
    del os.environ["LD_PRELOAD"]
site_origins[1].start_process()
os.environ.pop("LD_PRELOAD", None)
require_condition(wait_until_current(origins), "the origins did not reach the voting state 'current'")
studio_arguments = [*PUBLISHER_ARGUMENTS, *(f"--origin={origin}" for origin in distant_origins)]

source = write_tree("source", {"game.bin": generate_bytes(1)})
require_success(network.run_command("publish", [], [source, NAME, "--embargo", "--quiet", *studio_arguments]))
time.sleep(2)  # All origins copy the key.
release_time = time.time() + RELEASE_DELAY_S
require_success(
    network.run_command("release", [], [NAME, "--at", format_time(release_time), *studio_arguments]))
time.sleep(5)

fetch = network.run_command("fetch", [router], [NAME, *TRUST_ARGUMENTS, "--output", "game", "--quiet"])
report_result(fetch.exit_code == EXIT_EMBARGOED,
              f"{release_time - time.time():.0f} s before the release time, fetch ended with "
              f"{fetch.format_outcome()}")
