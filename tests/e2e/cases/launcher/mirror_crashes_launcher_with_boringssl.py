"""A launcher that links BoringSSL dies of SIGSEGV at its first request to an `https://` mirror.

The dynamic linker binds some OpenSSL calls of the system's libcurl to the launcher's library, and the others
to OpenSSL. The case needs Debian's android-libboringssl, installed or in the build's `tools` directory.

Promise: docs/library.md, Linking, the library "exports only the API, so a launcher can have its own OpenSSL".
Trigger: the launcher's router is down, so the fetch uses its mirror.
Expected: the launcher exits 0. CONTROL=1 has a working router.
"""

import subprocess
from pathlib import Path

from client_library import get_build_directory, get_library_path
from connectors import UNUSED_ADDRESS
from harness import report_result, require_condition
from launcher_support import start_mirror_server
from platform_support import IS_CONTROL, VERSION_NAME, MirroredFile

LAUNCHER_SOURCE = r"""
#include <sys/resource.h>

#include <cstdio>
#include <rankcast/fetch.hpp>

namespace client = rankcast::client;

extern "C" unsigned char* SHA256(const void* bytes, std::size_t size_bytes, unsigned char* digest);

// Arguments: name, router and mirror.
int main(int, char** arguments) {
  const rlimit core_limit{};
  setrlimit(RLIMIT_CORE, &core_limit);
  unsigned char digest[32];
  SHA256("", 0, digest);
  client::Options options;
  options.name = arguments[1];
  options.mode = client::Mode::kMemory;
  options.timeout = std::chrono::seconds(8);
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {client::parse_path(arguments[2]), client::parse_path(arguments[3])};
  const client::Outcome outcome = client::Fetch(options).wait_for_outcome();
  std::puts(outcome.message.c_str());
  return static_cast<int>(outcome.status);
}
"""

studio = MirroredFile()
boringssl_paths = [
    path
    for root in (get_build_directory() / "tools", Path("/"))
    for path in root.glob("usr/lib/*/android/libcrypto.so.0")
]
require_condition(boringssl_paths, "the package android-libboringssl is missing")
library_path = get_library_path("rankcast")
subprocess.run(
    [
        "g++",
        "-std=c++17",
        f"-I{get_build_directory().parent}/include",
        "-xc++",
        "-",
        "-xnone",
        "-o",
        "launcher",
        library_path,
        boringssl_paths[0],
        f"-Wl,-rpath,{library_path.parent}:{boringssl_paths[0].parent}",
    ],
    input=LAUNCHER_SOURCE,
    text=True,
    check=True,
)
router = str(studio.router) if IS_CONTROL else UNUSED_ADDRESS
launcher = subprocess.run(
    ["./launcher", VERSION_NAME, router, start_mirror_server(studio.network)],
    capture_output=True,
    text=True,
    timeout=60,
)
report_result(
    launcher.returncode == 0,
    f"expected exit 0, got {launcher.returncode} {' '.join(launcher.stdout.split())}",
)
