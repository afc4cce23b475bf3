"""Detects this fault: cancelling a name of a single file removes the rollback delta of a public name.

The file of 2.0 gets a second public name with one more base, which is unpublished. It then gets a name
under embargo, which is cancelled.

Expected: a rollback from 2.0 downloads a delta. With CONTROL=1, the second public name is left out.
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
studio.require_command("publish", "2.0", get_name("2.0"), "--base", get_name("1.0"))
base_arguments = ("--base", get_name("1.0"), "--base", get_name("0.9"))
if not IS_CONTROL:
    studio.require_command("publish", "2.0", get_name("second"), *base_arguments)
    studio.require_command("unpublish", get_name("second"))
studio.require_command("publish", "2.0", get_name("third"), *base_arguments, "--embargo")
studio.require_command("unpublish", get_name("third"))
time.sleep(1)
require_success(studio.fetch_name(get_name("2.0"), "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("1.0"), "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")
