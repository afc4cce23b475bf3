"""Detects this fault: the unpublish of a released file makes the rollback delta of another file permanent.

Trigger: one file has two names under embargo, and another file with the same base has a third. The first
name is released and unpublished, and the third is cancelled.
Expected: no rollback delta leads from the cancelled file. CONTROL=1 leaves out the second name.
"""

import time
from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
for index, label in enumerate(("base", "first", "other")):
    Path(label).write_bytes(flip_scattered_bits(generate_bytes(1, SIZE_BYTES), index))
studio.require_command("publish", "base", get_name("base"))
for source, label in (("first", "first"), ("first", "second"), ("other", "other")):
    if label != "second" or not IS_CONTROL:
        studio.require_command("publish", source, get_name(label), "--base", get_name("base"), "--embargo")
studio.require_command("release", get_name("first"))
for label in ("first", "other"):
    studio.require_command("unpublish", get_name(label))
time.sleep(1)
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("base"), "other")))
report_result(received_bytes > SIZE_BYTES // 2,
              f"expected a whole download, got {received_bytes} of {SIZE_BYTES} bytes")
