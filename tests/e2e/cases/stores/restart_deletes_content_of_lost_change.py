"""Detects this fault: a restart after a restore of all origins deletes content whose record a router has.

Trigger: the backups have read `records/` before a publish, and `content/` after it. Both origins are
restored, and keep the content, because changes may be lost. Each restarts while it still verifies its store
on a slow disk. A router that was unreachable then returns the record.

Expected: the origins keep the content, so the name is fetchable. With CONTROL=1, they do not restart.
"""

import os
import shutil
import signal
import subprocess
import time

from harness import (NAME, TRUST_ARGUMENTS, build_preload_environment, create_network, report_result,
                     require_condition, require_success, wait_until)
from operations import IS_CONTROL, restart_daemon, run_fetch, stop_daemon, wait_until_ready
from origin_support import list_data_files, recover_history

RSYNC_EXIT_VANISHED = 24
SLOW_READ_SOURCE = r"""
#include <dlfcn.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  ssize_t (*read_bytes)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  if (size_bytes >= 100000) usleep(size_bytes / 4);
  return read_bytes(descriptor, buffer, size_bytes, offset);
}
ssize_t pread64(int descriptor, void* buffer, size_t size_bytes, off_t offset)
    __attribute__((alias("pread")));
"""


def are_origins_recovering():
    return all(origin.get_status()["voting"]["state"] == "recovering" for origin in origins)


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
require_success(network.publish_file(network.create_source(30_000_000), f"{NAME}-earlier", origins))
for origin in origins:
    backup = subprocess.run(
        ["rsync", "-a", "--exclude=/content/*", f"{origin.store}/", f"{origin.label}.backup"])
    require_condition(backup.returncode in (0, RSYNC_EXIT_VANISHED), f"rsync exited {backup.returncode}")
network.publish_content(500_000, origins)
require_success(network.run_command("info", [router], [NAME, *TRUST_ARGUMENTS]))
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
for origin in origins:
    subprocess.run(["rsync", "-a", f"{origin.store}/content", f"{origin.label}.backup"], check=True)
for origin in origins:
    stop_daemon(origin)
    shutil.rmtree(origin.store)
    shutil.copytree(f"{origin.label}.backup", origin.store)

os.environ.update(build_preload_environment(SLOW_READ_SOURCE))
for origin in origins:
    origin.start_process()
del os.environ["LD_PRELOAD"]
require_condition(wait_until(are_origins_recovering, 10), "the origins did not read their logs")
time.sleep(0.5)
require_condition(all(len(list_data_files(origin)) == 2 for origin in origins), "a content is missing")
for origin in [] if IS_CONTROL else origins:
    require_condition(origin.get_status()["store"]["replication_backlog"], "the verification has ended")
    restart_daemon(origin)
    require_condition(wait_until(are_origins_recovering, 10), "the origins did not read their logs")
wait_until_ready(*origins)
file_counts = [len(list_data_files(origin)) for origin in origins]

router.process.send_signal(signal.SIGCONT)
time.sleep(6)
recover_history(origins)
fetch = run_fetch(network.binary, origins, NAME, "output", timeout_s=5)
backlogs = [origin.get_status()["store"]["replication_backlog"] for origin in origins]
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}; the origins had "
              f"{file_counts} of 2 contents, and have the backlogs {backlogs}")
