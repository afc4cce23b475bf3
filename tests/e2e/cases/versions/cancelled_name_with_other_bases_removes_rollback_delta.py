"""Detects this fault: cancelling a second name of a single file removes the rollback delta of the first name,
if the two have different bases.

Expected: a rollback from the first name downloads a delta. With CONTROL=1, both names have the same base.
"""

from pathlib import Path

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
data = generate_bytes(1, SIZE_BYTES)
for label in ("0.9", "1.0", "2.0"):
    data = flip_scattered_bits(data, int(float(label) * 10))
    Path(label).write_bytes(data)
    base_arguments = ("--base", get_name("1.0")) if label == "2.0" else ()
    studio.require_command("publish", label, get_name(label), *base_arguments)
other_arguments = () if IS_CONTROL else ("--base", get_name("0.9"))
studio.require_command("publish", "2.0", get_name("wrong"), "--embargo", *base_arguments, *other_arguments)
studio.require_command("unpublish", get_name("wrong"))
require_success(studio.fetch_name(get_name("2.0"), "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("1.0"), "output")))
report_result(received_bytes < SIZE_BYTES // 10, f"the rollback has received {received_bytes} bytes")
