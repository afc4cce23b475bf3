"""Detects this fault: a forked child that calls exit() hangs for good if its parent has a running global
Fetch.

Expected: "A Fetch may be a global" (docs/library.md), so the child ends, and the parent's fetch succeeds.
CONTROL=1 makes the child call _exit().
"""

import subprocess

from client_library import compile_program
from harness import NAME, create_network, report_result
from operations import IS_CONTROL, wait_until_ready

LAUNCHER_SOURCE = r"""
#include <sys/wait.h>
#include <unistd.h>

#include <rankcast/fetch.hpp>

namespace client = rankcast::client;

std::unique_ptr<client::Fetch> update;

// Arguments: name, path, and whether the child omits the exit handlers.
int main(int, char** arguments) {
  client::Options options;
  options.name = arguments[1];
  options.output_path = "output";
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {client::parse_path(arguments[2])};
  options.rate_limit_bps = 20e6;
  update = std::make_unique<client::Fetch>(options);
  while (update->get_progress().verified_bytes == 0) usleep(1000);
  const pid_t child_id = fork();
  if (child_id == 0) {
    execl("missing-program", "missing-program", nullptr);
    (std::atoi(arguments[3]) ? _exit : exit)(127);
  }
  const int status = static_cast<int>(update->wait_for_outcome().status);
  sleep(3);
  return waitpid(child_id, nullptr, WNOHANG) == child_id ? status : 100;
}
"""

network = create_network()
origins = network.start_origins(2)
router = network.start_router("router", origins)
network.publish_content(5_000_000, origins)
wait_until_ready(router)
launcher = compile_program("launcher", LAUNCHER_SOURCE, "c++")
exit_code = subprocess.run([launcher, NAME, str(router), str(int(IS_CONTROL))], timeout=30).returncode
report_result(exit_code == 0, "the child hangs" if exit_code == 100 else f"the fetch has status {exit_code}")
