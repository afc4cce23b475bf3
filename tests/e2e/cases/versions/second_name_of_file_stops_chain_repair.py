"""Detects this fault: a cancelled second name of a single file stops the chain repair of the first name.

The file of 2.0 is published once more under embargo, with the same base, and that name is unpublished.
Expected: the later unpublish of 2.0 connects 1.0 and 3.0, or warns. CONTROL=1 omits the second name.
"""

from pathlib import Path

from harness import report_result, require_success
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, get_name

SIZE_BYTES = 3_000_000

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
first, second, third = studio.network.create_source(SIZE_BYTES), Path("second"), Path("third")
second.write_bytes(flip_scattered_bits(first.read_bytes(), 0))
third.write_bytes(flip_scattered_bits(second.read_bytes(), 7))
studio.require_command("publish", first, get_name("1.0"))
studio.require_command("publish", second, get_name("2.0"), "--base", get_name("1.0"))
if not IS_CONTROL:
    studio.require_command("publish", second, get_name("wrong"), "--base", get_name("1.0"), "--embargo")
    studio.require_command("unpublish", get_name("wrong"))
studio.require_command("publish", third, get_name("3.0"), "--base", get_name("2.0"))
has_warned = "no delta connects" in studio.require_command("unpublish", get_name("2.0")).stderr
require_success(studio.fetch_name(get_name("1.0"), "output"))
received_bytes = count_received_bytes(require_success(studio.fetch_name(get_name("3.0"), "output")))
report_result(has_warned or received_bytes < SIZE_BYTES // 10,
              f"the update has received {received_bytes} bytes; warning: {has_warned}")
