"""Detects this fault: a launcher that links librankcast.a with -static-libstdc++ calls address 0.

The link succeeds without a warning.

Expected: the launcher fetches the name. CONTROL=1 links the shared libstdc++.
"""

import subprocess

from client_library import get_build_directory
from harness import report_result, require_condition
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

LAUNCHER_SOURCE = r"""
#include <rankcast/fetch.hpp>

int main(int argument_count, char** arguments) {
  rankcast::client::Options options;
  options.name = arguments[1];
  options.output_path = "game";
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {rankcast::client::parse_path(arguments[2])};
  return static_cast<int>(rankcast::client::Fetch(options).wait_for_outcome().status);
}
"""

trees = TreeNetwork()
trees.publish_tree("1.0", {"asset": generate_bytes(1)})
archive = get_build_directory() / "lib/librankcast.a"
require_condition(archive.exists(), f"{archive} does not exist")
compiler_arguments = ["-std=c++17", f"-I{get_build_directory().parent}/include", "-xc++", "-", "-xnone"]
runtime_arguments = [] if IS_CONTROL else ["-static-libstdc++"]
subprocess.run(
    ["g++", *compiler_arguments, archive, *runtime_arguments, "-pthread", "-o", "launcher"],
    input=LAUNCHER_SOURCE,
    text=True,
    check=True,
)
run = subprocess.run(["./launcher", f"{NAME_PREFIX}/1.0", str(trees.router)], timeout=20)
report_result(run.returncode == 0, f"exit code {run.returncode}")
