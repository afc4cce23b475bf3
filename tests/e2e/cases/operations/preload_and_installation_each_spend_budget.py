"""Detects this fault: one `fetch --preload --wait` transfers up to twice the `budget` of its path, and
reports only the bytes after the release.

Trigger: the player has deleted a file that the update keeps, so the installation downloads too. The preload
and that file each fit the budget, but not both.
Expected: the path transfers at most its budget. CONTROL=1 omits --preload.
"""

import time
from pathlib import Path

from harness import report_result, require_condition, require_success, start_relay
from operations import start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, generate_bytes, get_name

BUDGET_BYTES, FILE_BYTES = 3_000_000, 2_400_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
files = {"game": generate_bytes(1), "music": generate_bytes(2, FILE_BYTES)}
studio.publish_tree("1.0", files)
studio.publish_tree("2.0", {**files, "level": generate_bytes(3, FILE_BYTES)}, "--base", get_name("1.0"),
                    "--embargo")
require_success(studio.fetch_name(get_name("1.0"), "output"))
Path("output/music").unlink()
payload_sizes = []


def record_payload(payload, is_downlink):
    payload_sizes.append(len(payload))
    return payload


path = f"{start_relay(studio.router, record_payload)},budget={BUDGET_BYTES}"
arguments = ["--wait"] if IS_CONTROL else ["--wait", "--preload"]
fetch = start_fetch(studio.network.binary, [path], get_name("2.0"), "output", *arguments, "--rate-limit",
                    "20Mbit/s", timeout_s=3)
time.sleep(4)
require_condition(fetch.process.poll() is None, "the fetch has ended before the release")
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(20)
reported_bytes = count_received_bytes(fetch) if fetch.exit_code == 0 else None
report_result(sum(payload_sizes) <= BUDGET_BYTES,
              f"expected at most {BUDGET_BYTES} bytes, got {sum(payload_sizes)}; exit {fetch.exit_code}, "
              f"reported bytes: {reported_bytes}")
