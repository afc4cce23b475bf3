"""Detects this fault: cancelling a second name of a file removes the rollback delta of an embargoed one.

2.0 is published under embargo. Its file gets a second name under embargo, with one more base, which is
cancelled. Expected: after the release of 2.0, a rollback downloads a delta. CONTROL=1 releases 2.0 first.
"""

import time
from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
data = generate_bytes(1, SIZE_BYTES)
for index, label in enumerate(("0.9", "1.0", "2.0")):
    data = flip_scattered_bits(data, index)
    Path(label).write_bytes(data)
for label in ("0.9", "1.0"):
    studio.require_command("publish", label, get_name(label))
arguments = ("--embargo", "--base", get_name("1.0"))
studio.require_command("publish", "2.0", get_name("2.0"), *arguments)
if IS_CONTROL:
    studio.require_command("release", get_name("2.0"))
studio.require_command("publish", "2.0", get_name("wrong"), *arguments, "--base", get_name("0.9"))
studio.require_command("unpublish", get_name("wrong"))
if not IS_CONTROL:
    studio.require_command("release", get_name("2.0"))
time.sleep(1)
require_success(studio.fetch_name(get_name("2.0"), "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("1.0"), "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")
