"""One failed allocation in the library aborts the launcher.

Promise (docs/library.md, Errors): a failure is a status, and exhausted memory gives kOtherError.
Trigger: the launcher's operator new throws std::bad_alloc at one allocation of a fetch, or from that one on.
Each run selects another one.
Expected: no launcher dies of a signal. CONTROL=1 fails no allocation.
It runs only with RANKCAST_SWEEP_CASES=1, because it needs much CPU time.
"""

import collections
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client_library import compile_program
from harness import NAME, create_network, mount_tmpfs, report_result, require_condition

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <sys/resource.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <new>

static std::atomic<long> allocation_count;
static long first_failure_index = -1, failure_count;

void* operator new(std::size_t size_bytes) {
  const long index = allocation_count++ - first_failure_index;
  void* address =
      first_failure_index >= 0 && index >= 0 && index < failure_count ? nullptr : std::malloc(size_bytes + 1);
  if (address == nullptr) throw std::bad_alloc();
  return address;
}

// Arguments: name, path, output_path, first_failure_index and failure_count.
// Prints the number of allocations.
int main(int, char** arguments) {
  const rlimit core_limit{};
  setrlimit(RLIMIT_CORE, &core_limit);
  const char* paths[] = {arguments[2], nullptr};
  const char* keys[] = {"keys/publisher.pub", nullptr};
  rankcast_options options{sizeof options, arguments[1], arguments[3], paths, keys};
  options.timeout_s = 2;
  allocation_count = 0;
  failure_count = std::atol(arguments[5]);
  first_failure_index = std::atol(arguments[4]);
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  std::printf("%ld\n", allocation_count.load());
  return status;
}
"""

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
network.publish_content(30_000, origins)
Path("disk").mkdir()
mount_tmpfs("disk", 100_000_000)
launcher = compile_program("launcher", LAUNCHER_SOURCE, "c++")


def run_launcher(index, failure_count):
    directory = Path("disk", f"{index}-{failure_count}")
    directory.mkdir()
    run = subprocess.run(
        [launcher, NAME, str(router), directory / "patch", str(index), str(failure_count)],
        capture_output=True,
        text=True,
        timeout=30,
    )
    shutil.rmtree(directory)
    return run


first_run = run_launcher(0, 0)
require_condition(
    first_run.returncode == 0, f"the fetch without a failure has ended with {first_run.returncode}"
)
indexes = range(int(first_run.stdout))
runs = []  # The threads vary the order of the allocations, so one pass can miss some.
with ThreadPoolExecutor(4) as executor:
    for failure_count in [0] if os.environ.get("CONTROL") == "1" else [1, 1, 1, 10**9]:
        runs += executor.map(run_launcher, indexes, [failure_count] * len(indexes))
crashes = collections.Counter(
    f"signal {-run.returncode}, {' '.join(run.stderr.split())[:80]}" for run in runs if run.returncode < 0
)
report_result(not crashes, f"{crashes.total()} of {len(runs)} launchers have crashed: {dict(crashes)}")
