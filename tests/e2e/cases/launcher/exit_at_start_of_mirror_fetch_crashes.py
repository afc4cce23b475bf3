"""A launcher that has initialized the system's OpenSSL crashes if it exits just after it has started a fetch.

Promise (docs/library.md, Threads): "A Fetch may be a global", and a launcher may exit during a fetch.
Trigger: the launcher calls OPENSSL_init_ssl, and returns from main() up to 25 ms after it has started a
global
Fetch from a mirror, while the library loads and initializes libcurl.
Expected: each of 200 launchers exits 0. CONTROL=1 leaves out that call.
It runs only with RANKCAST_MANUAL_CASES=1, because it aims at a window in real time.
"""

import collections
import os
import subprocess

from client_library import compile_program
from harness import NAME, create_network, report_result
from launcher_support import export_mirror, remove_proxy_variables, start_mirror_server

RUN_COUNT = 200
LAUNCHER_SOURCE = r"""
#include <dlfcn.h>
#include <sys/resource.h>

#include <rankcast/fetch.hpp>
#include <thread>

namespace client = rankcast::client;

std::unique_ptr<client::Fetch> update;

// Arguments: name, path, delay_us, and whether to initialize OpenSSL.
int main(int, char** arguments) {
  const rlimit core_limit{};
  setrlimit(RLIMIT_CORE, &core_limit);
  if (std::atoi(arguments[4])) {
    void* function = dlsym(dlopen("libssl.so.3", RTLD_NOW), "OPENSSL_init_ssl");
    if (function == nullptr || !reinterpret_cast<int (*)(std::uint64_t, void*)>(function)(0, nullptr))
      return 100;
  }
  client::Options options;
  options.name = arguments[1];
  options.mode = client::Mode::kMemory;
  options.trusted_key_files = {"keys/publisher.pub"};
  options.paths = {client::parse_path(arguments[2])};
  update = std::make_unique<client::Fetch>(options);
  std::this_thread::sleep_for(std::chrono::microseconds(std::atoi(arguments[3])));
}
"""

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
network.publish_content(10_000_000, origins)
export_mirror(network, origins)
url = start_mirror_server(network, directives="limit_rate 10m; keepalive_requests 1;")
launcher = compile_program("launcher", LAUNCHER_SOURCE, "c++")
initializes_openssl = str(int(os.environ.get("CONTROL") != "1"))
exit_codes = collections.Counter()
for _ in range(RUN_COUNT):
    arguments = [launcher, NAME, url, str(network.rng.randrange(25_000)), initializes_openssl]
    try:
        exit_codes[subprocess.run(arguments, capture_output=True, timeout=10).returncode] += 1
    except subprocess.TimeoutExpired:
        exit_codes["still running after 10 s"] += 1
    if exit_codes.total() - exit_codes[0] >= 6:
        break
report_result(set(exit_codes) == {0}, f"exit codes: {dict(exit_codes)}")
