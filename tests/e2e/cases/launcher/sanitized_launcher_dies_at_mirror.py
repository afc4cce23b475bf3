"""A launcher that has AddressSanitizer and links Debian's libcurl-gnutls dies at its first request to a
mirror.

The library loads the system's libcurl with RTLD_DEEPBIND, which the sanitizer answers by ending the process.

Promise: docs/library.md, Linking: a launcher can have its own libraries, and every failure is an outcome.
Expected: the launcher exits 0. With CONTROL=1, it does not link libcurl-gnutls.
"""

import os
import subprocess

from client_library import get_build_directory, get_library_path
from harness import NAME, create_network, report_result
from launcher_support import export_mirror, remove_proxy_variables, start_mirror_server
from operations import IS_CONTROL

LAUNCHER_SOURCE = r"""
#include <cstdio>
#include <rankcast/fetch.hpp>

namespace client = rankcast::client;

// Arguments: name and mirror.
int main(int, char** arguments) {
  client::Options options;
  options.name = arguments[1];
  options.mode = client::Mode::kMemory;
  options.timeout = std::chrono::seconds(8);
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {client::parse_path(arguments[2])};
  const client::Outcome outcome = client::Fetch(options).wait_for_outcome();
  std::puts(outcome.message.c_str());
  return static_cast<int>(outcome.status);
}
"""

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
network.publish_content(3_000_000, origins)
export_mirror(network, origins)
url = start_mirror_server(network)
library_path = get_library_path("rankcast")
subprocess.run(
    [
        "g++",
        "-std=c++17",
        "-fsanitize=address",
        f"-I{get_build_directory().parent}/include",
        "-xc++",
        "-",
        "-xnone",
        "-o",
        "launcher",
        library_path,
        f"-Wl,-rpath,{library_path.parent},--no-as-needed",
        *([] if IS_CONTROL else ["-l:libcurl-gnutls.so.4"]),
    ],
    input=LAUNCHER_SOURCE,
    text=True,
    check=True,
)
launcher = subprocess.run(
    ["./launcher", NAME, url],
    capture_output=True,
    text=True,
    timeout=60,
    env={**os.environ, "ASAN_OPTIONS": "detect_leaks=0"},
)
report_result(
    launcher.returncode == 0,
    f"expected exit 0, got {launcher.returncode} {' '.join((launcher.stdout + launcher.stderr).split())}",
)
