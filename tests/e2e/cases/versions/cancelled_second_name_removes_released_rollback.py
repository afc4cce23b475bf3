"""Detects this fault: cancelling a second name of a file removes the rollback delta of its released name.

The file of 2.0 is published once more under embargo, with the same base. 2.0 is unpublished first, and then
the second name. Expected: a console on 2.0 rolls back with a delta. CONTROL=1 swaps the two unpublishes.
"""

import time
from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
first, second = studio.network.create_source(SIZE_BYTES), Path("second")
second.write_bytes(flip_scattered_bits(first.read_bytes(), 0))
studio.require_command("publish", first, get_name("1.0"))
studio.require_command("publish", second, get_name("2.0"), "--base", get_name("1.0"))
require_success(studio.fetch_name(get_name("2.0"), "output"))
studio.require_command("publish", second, get_name("second"), "--base", get_name("1.0"), "--embargo")
for label in ("second", "2.0") if IS_CONTROL else ("2.0", "second"):
    studio.require_command("unpublish", get_name(label))
time.sleep(1)
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("1.0"), "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")
