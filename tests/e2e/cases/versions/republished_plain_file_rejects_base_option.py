"""Detects this fault: publishing the same bytes again with --base exits 7, "different content", if the
name is a plain file.

Expected: exit 0, because the bytes are the same. CONTROL=1 gives the first command --compression-level,
which makes the file a tree.
"""

from pathlib import Path

from harness import report_result
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, flip_scattered_bits, get_name

studio = Studio(2)
wait_until_ready(*studio.origins)
base_source, source = studio.network.create_source(3_000_000), Path("successor")
source.write_bytes(flip_scattered_bits(base_source.read_bytes(), 0))
studio.require_command("publish", base_source, get_name("1.0"))
level_arguments = ("--compression-level", 9) if IS_CONTROL else ()
studio.require_command("publish", source, get_name("1.1"), *level_arguments)
publish = studio.run_command("publish", source, get_name("1.1"), "--base", get_name("1.0"))
report_result(publish.exit_code == 0, f"publish: {publish.format_outcome()}")
