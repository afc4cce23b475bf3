"""In a Queue, the traffic of a wired path exhausts the budget of an unused hotspot to the same router.

A Queue has one budget per label, and the default label of a Path is its first router. It also charges that
budget with the traffic of paths that have none.

Promise (P4, docs/fetching.md; include/rankcast/fetch.hpp, Path): a fetch finishes while one path is live, and
`budget_bytes` limits the path's own IP bytes.
Trigger: a launcher fills in two Path objects with one router and different source addresses, and no labels.
The wired path ends after 15 of 20 MB. The other one is a backup with a budget of 10 MB.
Expected: the fetch succeeds. CONTROL=1 uses no Queue.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import subprocess

from client_library import compile_program
from harness import NAME, create_network, report_result

LAUNCHER_SOURCE = r"""
#include <iostream>
#include <rankcast/fetch.hpp>

namespace client = rankcast::client;
using namespace std::chrono_literals;

// Arguments: name, router, and whether to use a Queue.
int main(int, char** arguments) {
  client::Path wired_path, hotspot_path;
  wired_path.routers = hotspot_path.routers = {arguments[2]};
  wired_path.source_address = "127.0.0.2";
  hotspot_path.source_address = "127.0.0.3";
  hotspot_path.is_backup = true;
  hotspot_path.budget_bytes = 10'000'000;
  client::Options options;
  options.name = arguments[1];
  options.output_path = "patch";
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {wired_path, hotspot_path};
  options.rate_limit_bps = 40e6;
  options.timeout = 5s;
  if (std::atoi(arguments[3])) options.queue.emplace();
  client::Fetch fetch(options);
  while (fetch.get_progress().verified_bytes < 15'000'000 && !fetch.wait_for_outcome(10ms)) {
  }
  fetch.remove_path(0);
  const client::Outcome outcome = fetch.wait_for_outcome();
  std::cout << "the hotspot has received " << fetch.get_progress().paths[1].bytes_received << " bytes "
            << outcome.message;
  return static_cast<int>(outcome.status);
}
"""

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
network.publish_content(20_000_000, origins)
launcher = compile_program("launcher", LAUNCHER_SOURCE, "c++")
uses_queue = str(int(os.environ.get("CONTROL") != "1"))
run = subprocess.run([launcher, NAME, str(router), uses_queue], capture_output=True, text=True, timeout=60)
report_result(run.returncode == 0, f"status {run.returncode}; {' '.join(run.stdout.split())}")
