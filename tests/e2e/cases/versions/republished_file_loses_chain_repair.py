"""Detects this fault: the unpublish of a file that was published again under embargo repairs no chain.

Version 2.0 of a single file is unpublished, published again under embargo with the same name and base, and
released. It is unpublished once more after the publish of 3.0.

Expected: the update from 1.0 to 3.0 downloads a delta. CONTROL=1 publishes 2.0 only once, under embargo.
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
for index, label in enumerate(("1.0", "2.0", "3.0")):
    data = flip_scattered_bits(data, index)
    Path(label).write_bytes(data)
studio.require_command("publish", "1.0", get_name("1.0"))
if not IS_CONTROL:
    studio.require_command("publish", "2.0", get_name("2.0"), "--base", get_name("1.0"))
    studio.require_command("unpublish", get_name("2.0"))
studio.require_command("publish", "2.0", get_name("2.0"), "--base", get_name("1.0"), "--embargo")
studio.require_command("release", get_name("2.0"))
studio.require_command("publish", "3.0", get_name("3.0"), "--base", get_name("2.0"))
unpublish = studio.require_command("unpublish", get_name("2.0"))
time.sleep(1)
require_success(studio.fetch_name(get_name("1.0"), "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("3.0"), "output")))
report_result(received_bytes < SIZE_BYTES // 10,
              f"the update has received {received_bytes} bytes; "
              f"unpublish has warned: {'warning' in unpublish.stderr}")
