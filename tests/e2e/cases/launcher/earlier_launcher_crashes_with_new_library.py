"""A C++ launcher of 0.4.0 loads the new library, whose structures have another layout, and crashes.

Promise: CHANGELOG.md asks for a recompilation, but both libraries have the soname librankcast.so.0 and equal
symbols, so the loader accepts the pair after a package upgrade.
Trigger: examples/launcher/launcher.cpp is built against 0.4.0, and runs with the new library directory.
Expected: it fetches the file, or the loader refuses to start it. With CONTROL=1, it runs with the library of
0.4.0.
RANKCAST_LIBRARY_342685E3 names the directory that `scripts/build-release --library 342685e3` prints.
"""

import os
import subprocess
from pathlib import Path

from client_library import get_library_path
from harness import NAME, create_network, hash_file, report_result
from operations import IS_CONTROL

LOADER_EXIT_CODES = (1, 127)

network = create_network()
release_directory = Path(os.environ["RANKCAST_LIBRARY_342685E3"])
subprocess.run(
    [
        "g++",
        "-std=c++17",
        release_directory / "examples/launcher/launcher.cpp",
        "-o",
        "launcher",
        f"-I{release_directory}/include",
        f"-L{release_directory}/lib",
        "-lrankcast",
    ],
    check=True,
)
origins = network.start_origins(2)
publish = network.publish_content(500_000, origins)
library_directory = release_directory / "lib" if IS_CONTROL else get_library_path("rankcast").parent
launcher = subprocess.run(
    ["./launcher", NAME, "output", "keys/publisher.pub", str(origins[0])],
    text=True,
    timeout=60,
    capture_output=True,
    env={**os.environ, "LD_LIBRARY_PATH": str(library_directory)},
)
is_refused = launcher.returncode in LOADER_EXIT_CODES and "./launcher: " in launcher.stderr
is_fetched = launcher.returncode == 0 and hash_file(Path("output")) == publish.sha256
report_result(
    is_refused or is_fetched, f"the launcher exited {launcher.returncode} {' '.join(launcher.stderr.split())}"
)
