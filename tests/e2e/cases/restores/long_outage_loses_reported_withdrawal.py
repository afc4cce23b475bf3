"""Detects this fault: a router that keeps running forgets all records once the origins have been down for 24
hours, so `recover-history` publishes a withdrawn build again.

Promise: docs/recovery-guide.md: "Each router reports the records that the origins lack", and only its restart
makes it forget them.
Trigger: a name is unpublished after the backup, and the restore takes 25 hours. A preloaded library advances
the router's monotonic clock by that time while the origins are down.
Expected: after the recovery, the name exits 4. With CONTROL=1, the restore takes 23 hours.
"""

import os
import time
from pathlib import Path

from harness import build_preload_environment, report_result
from operations import IS_CONTROL, restart_daemon, wait_until_ready
from recovery_support import RestoreStudio

WITHDRAWN = "/game/1.0"
CLOCK_SOURCE = f"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {{
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if ((clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_BOOTTIME) && access("clock-advanced", F_OK) == 0)
    value->tv_sec += {23 if IS_CONTROL else 25} * 3600;
  return result;
}}
"""

studio = RestoreStudio()
os.environ.update(build_preload_environment(CLOCK_SOURCE))
restart_daemon(studio.router)
del os.environ["LD_PRELOAD"]
wait_until_ready(studio.router)
studio.publish_file(WITHDRAWN)
studio.back_up_stores()
studio.require_command("unpublish", WITHDRAWN)
studio.wait_for_replication()

studio.stop_origins()
time.sleep(2)
Path("clock-advanced").touch()
time.sleep(3)
studio.restore_stores()
outcomes = studio.recover_history()
result = studio.resolve_name(WITHDRAWN, studio.origins[0])
report_result(result == "exit 4", f"expected exit 4, got {result}; the command listed {outcomes}")
