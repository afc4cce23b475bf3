"""Detects this fault: fetch::wait_for_outcome(std::chrono::milliseconds::max()) reports a timeout at
once.

Expected: the call returns the outcome of a fetch that fails after 1 s. CONTROL=1 waits for at most an
hour.
"""

import subprocess

from client_library import compile_program
from harness import create_network, report_result

LAUNCHER_SOURCE = r"""
#include <cstdlib>
#include <rankcast/fetch.hpp>
int main() {
  using namespace std::chrono;
  rankcast::client::Options options;
  options.name = "/cilverne/starfall/stable";
  options.output_path = "starfall";
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {rankcast::client::parse_path("127.0.0.1:7000")};
  options.timeout = seconds(1);
  rankcast::client::Fetch fetch(options);
  return fetch.wait_for_outcome(std::getenv("CONTROL") ? hours(1) : milliseconds::max()) ? 0 : 1;
}
"""

create_network()
exit_code = subprocess.run([compile_program("launcher", LAUNCHER_SOURCE, "c++")]).returncode
report_result(exit_code == 0, f"expected an outcome (exit 0), got exit {exit_code}")
