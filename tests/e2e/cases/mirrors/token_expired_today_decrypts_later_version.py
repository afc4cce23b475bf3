"""A player whose token has expired fetches a version from a mirror that was published after the expiry.

Promise: docs/entitlements.md, introduction: a restricted prefix is served only to consoles with a token, and
an expired one gives exit 8 (docs/entitlements.md; the threat model lists this as a limit).
Trigger: the console keeps its expired token and its key, and names only the mirror. A fix must not rely on a
check in the client, so the fetch has a clock from before the expiry.
Expected: the fetch fails. With CONTROL=1, the console names the router instead.
"""

import time

from connectors import MirroredNetwork, MirrorServer
from harness import build_preload_environment, hash_file, report_result, require_success
from studio import IS_CONTROL

CLOCK_SOURCE = r"""
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* value) {
  int result = ((int (*)(clockid_t, struct timespec*))dlsym(RTLD_NEXT, "clock_gettime"))(clock, value);
  if (clock == CLOCK_REALTIME) value->tv_sec -= 60;
  return result;
}
"""

studio = MirroredNetwork({"paid": "/paid"})
clock_environment = build_preload_environment(CLOCK_SOURCE)
token_arguments = studio.issue_token("paid", "/paid", lifetime_s=1)
time.sleep(2)
source = studio.network.create_source(1_000_000)
studio.require_command("publish", source, "/paid/2.0", key_directory="paid")
require_success(studio.run_mirror("--issuer-key", "paid/issuer.key"))
fetch = studio.network.fetch_name(
    "/paid/2.0", [studio.router if IS_CONTROL else MirrorServer()],
    arguments=["--trust", "paid/publisher.pub", *token_arguments], environment=clock_environment,
)
report_result(fetch.sha256 != hash_file(source), f"expected a refusal, got {fetch.format_outcome()}")
