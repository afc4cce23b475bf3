"""Detects this fault: a cancellation removes the rollback delta of a file that a released name has had.

Trigger: one file gets two names under embargo while its base is under embargo. The base and the first name
are released. The first name is unpublished, and the second is cancelled.
Expected: a console with that file rolls back by a delta. CONTROL=1 leaves out the second name.
"""

import time
from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
for index, label in enumerate(("base", "file")):
    Path(label).write_bytes(flip_scattered_bits(generate_bytes(1, SIZE_BYTES), index))
studio.require_command("publish", "base", get_name("base"), "--embargo")
labels = ["first"] if IS_CONTROL else ["first", "second"]
for label in labels:
    studio.require_command("publish", "file", get_name(label), "--base", get_name("base"), "--embargo")
for label in ("base", "first"):
    studio.require_command("release", get_name(label))
time.sleep(1)
require_success(studio.fetch_name(get_name("first"), "output"))
for label in labels:
    studio.require_command("unpublish", get_name(label))
time.sleep(1)
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("base"), "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")
