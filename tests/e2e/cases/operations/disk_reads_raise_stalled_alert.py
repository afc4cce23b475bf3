"""Promise: docs/monitoring.md, Alerts. The critical alert RankcastPitStalled means that Interests wait and
no upstream delivers.

Trigger: a router serves a prefetched content from a disk tier whose reads take 50 ms. The case scrapes it
while the fetch progresses, and promtool evaluates the shipped rules on those scrapes as if they were 15 s
apart.

Expected: the alert does not fire. With CONTROL=1, the memory cache holds the content.
"""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import (
    NAME,
    NETWORK_KEY_ARGUMENTS,
    build_preload_environment,
    create_network,
    report_result,
    require_condition,
    require_success,
    require_trigger,
    wait_until,
)
from operations import IS_CONTROL, get_admin_response, run_rankcast, wait_until_ready

SCRAPE_COUNT = 16
SLOW_READ_SOURCE = """
#include <dlfcn.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  if (size_bytes >= 65536) usleep(50000);
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size_bytes, offset);
}
"""


def scrape_router():
    lines = get_admin_response(router, "/metrics")[1].splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


network = create_network()
build_directory = Path(os.environ.get("RANKCAST_BUILD_DIRECTORY", network.binary.parents[1]))
rules_path = build_directory.parent / "deploy/prometheus/alerts.yml"
promtool = shutil.which("promtool") or shutil.which(build_directory / "tools/usr/bin/promtool")
require_trigger(promtool and rules_path.exists(), f"needs promtool and {rules_path}")
origins = network.start_origins(2)
router = network.add_router(
    "edge",
    origins,
    {"cache-size": "200MB" if IS_CONTROL else "16MB", "disk-cache": "edge/cache", "disk-cache-size": "200MB"},
)
os.environ.update(build_preload_environment(SLOW_READ_SOURCE))
router.start_process()
del os.environ["LD_PRELOAD"]
wait_until_ready(*origins, router)
network.publish_content(100_000_000, origins)
require_success(
    run_rankcast(network.binary, "prefetch", NAME, f"--router={router}", "--quiet", *NETWORK_KEY_ARGUMENTS)
)

fetch = network.start_fetch(NAME, [router], arguments=["--rate-limit=200Mbit/s"], timeout_s=60)
require_condition(
    wait_until(lambda: float(scrape_router()["rankcast_slices_sent_total"]) > 0, 60),
    "the fetch did not start",
)
scrapes = []
for _ in range(SCRAPE_COUNT):
    scrapes.append(scrape_router())
    time.sleep(0.05)
require_trigger(fetch.process.poll() is None, "the fetch ended before the last scrape")
require_success(fetch.wait_for_exit())

series = [
    {"series": key, "values": " ".join(scrape.get(key, "_") for scrape in scrapes)} for key in scrapes[0]
]
alert_tests = [
    {"eval_time": f"{15 * index}s", "alertname": "RankcastPitStalled", "exp_alerts": []}
    for index in range(SCRAPE_COUNT)
]
test = {"interval": "15s", "input_series": series, "alert_rule_test": alert_tests}
Path("test.yml").write_text(
    json.dumps({"rule_files": [str(rules_path)], "evaluation_interval": "15s", "tests": [test]})
)
result = subprocess.run([promtool, "test", "rules", "test.yml"], capture_output=True, text=True)
is_firing = "severity=" in result.stdout + result.stderr
require_condition(is_firing or result.returncode == 0, f"promtool failed: {result.stdout}{result.stderr}")
report_result(
    not is_firing,
    f"the fetch succeeded, and RankcastPitStalled fires: {is_firing}; rankcast_pit_entries was "
    f"{' '.join(scrape['rankcast_pit_entries'] for scrape in scrapes)}",
)
