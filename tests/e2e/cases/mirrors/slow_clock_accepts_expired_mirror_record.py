"""A console whose clock is behind installs a withdrawn version from a mirror whose records have expired.

Promise: docs/mirrors.md: a mirror cannot "serve a withdrawn version indefinitely", and a stale one can serve
it only "for --lifetime". The limits name only a clock that is ahead.
Trigger: the version is unpublished, and the mirror's records expire. The console's clock is one hour behind,
as after a wrong time zone. The web server's `Date` header has the correct time.
Expected: the fetch fails. With CONTROL=1, the clock is correct.
"""

import time

from connectors import MirroredNetwork, MirrorServer
from harness import NAME, build_preload_environment, report_result, require_success
from operations import IS_CONTROL

LIFETIME_S = 5
CLOCK_SOURCE = r"""
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* value) {
  int result = ((int (*)(clockid_t, struct timespec*))dlsym(RTLD_NEXT, "clock_gettime"))(clock, value);
  if (clock == CLOCK_REALTIME) value->tv_sec -= 3600;
  return result;
}
"""

studio = MirroredNetwork()
studio.require_command("publish", studio.network.create_source(500_000), NAME)
require_success(studio.run_mirror("--lifetime", LIFETIME_S))
studio.require_command("unpublish", NAME)
time.sleep(LIFETIME_S + 2)
environment = None if IS_CONTROL else build_preload_environment(CLOCK_SOURCE)
fetch = studio.network.fetch_name(NAME, [MirrorServer()], environment=environment, timeout_s=3)
report_result(fetch.exit_code != 0, f"expected a failure, got {fetch.format_outcome()}")
