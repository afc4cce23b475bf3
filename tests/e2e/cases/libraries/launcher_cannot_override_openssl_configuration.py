"""Detects this fault: a launcher can no longer choose the library's OpenSSL configuration in main().

The host's configuration activates no usable provider. The launcher sets OPENSSL_CONF to /dev/null before its
first call of the library.
Expected: its fetch succeeds. With CONTROL=1, the variable has that value when the launcher starts.
"""

import os
import subprocess
from pathlib import Path

from client_library import compile_program
from harness import NAME, create_network, report_result

LAUNCHER_SOURCE = r"""
#include <rankcast/rankcast.h>
#include <stdlib.h>

int main(int argument_count, char** arguments) {
  setenv("OPENSSL_CONF", "/dev/null", 1);
  const char* paths[] = {arguments[2], NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = arguments[1];
  options.output_path = "game";
  options.paths = paths;
  options.trusted_key_files = keys;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  return status == RANKCAST_OK ? rankcast_wait_for_fetch(fetch, -1) : status;
}
"""

network = create_network()
origins = network.start_origins(2)
network.publish_content(1000, origins)
Path("host.cnf").write_text("openssl_conf = a\n[a]\nproviders = b\n[b]\nbase = c\n[c]\nactivate = 1\n")
config_path = "/dev/null" if os.environ.get("CONTROL") == "1" else "host.cnf"
run = subprocess.run([compile_program("launcher", LAUNCHER_SOURCE), NAME, str(origins[0])],
                     env={**os.environ, "OPENSSL_CONF": config_path}, timeout=20)
report_result(run.returncode == 0, f"expected status 0 of the fetch, got {run.returncode}")
