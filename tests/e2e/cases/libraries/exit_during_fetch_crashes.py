"""Detects this fault: a launcher that returns from main() while a global Fetch runs dies of SIGSEGV or
SIGABRT.

Expected: each of 80 launchers exits 0. Half of them exit during the download, and half in the first 3 ms.
CONTROL=1 destroys the fetch before main() returns.
"""

import collections
import os
import shutil
import subprocess

from client_library import compile_program
from harness import report_result
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

RUN_COUNT = 40
LAUNCHER_SOURCE = r"""
#include <rankcast/fetch.hpp>
#include <thread>

namespace client = rankcast::client;

std::unique_ptr<client::Fetch> update;

// Arguments: name, path, delay_us, and whether the delay starts with the first verified byte.
int main(int, char** arguments) {
  client::Options options;
  options.name = arguments[1];
  options.output_path = "output/game";
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {client::parse_path(arguments[2])};
  update = std::make_unique<client::Fetch>(options);
  while (std::atoi(arguments[4]) && update->get_progress().verified_bytes == 0 &&
         !update->wait_for_outcome(std::chrono::milliseconds(1))) {
  }
  std::this_thread::sleep_for(std::chrono::microseconds(std::atoi(arguments[3])));
  const char* control = std::getenv("CONTROL");
  if (control != nullptr && *control == '1') update.reset();
}
"""

trees = TreeNetwork()
trees.publish_tree(
    "1.0",
    {f"asset{index}": generate_bytes(index, 1_000_000) for index in range(150)},
    arguments=["--embargo", "--compression-level", "1"],
)
trees.run_publisher_command("release", [f"{NAME_PREFIX}/1.0"])
link = trees.network.add_link(trees.router, 2000, 1)
launcher = compile_program("launcher", LAUNCHER_SOURCE, "c++")

exit_codes = {"during the download": collections.Counter(), "in the first 3 ms": collections.Counter()}
for label, max_delay_us, waits_for_data in (
    ("during the download", 50_000, 1),
    ("in the first 3 ms", 3000, 0),
):
    for _ in range(RUN_COUNT):
        os.mkdir("output")
        delay_us = trees.network.rng.randrange(max_delay_us)
        try:
            run = subprocess.run(
                [launcher, f"{NAME_PREFIX}/1.0", f"{link},pinned", str(delay_us), str(waits_for_data)],
                capture_output=True,
                timeout=30,
            )
        except subprocess.TimeoutExpired:
            report_result(False, f"a launcher that exits {label} still runs after 30 s")
        exit_codes[label][run.returncode] += 1
        shutil.rmtree("output")
report_result(
    all(set(counts) == {0} for counts in exit_codes.values()),
    "; ".join(f"exit codes {label}: {dict(counts)}" for label, counts in exit_codes.items()),
)
