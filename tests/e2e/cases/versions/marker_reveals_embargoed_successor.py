"""Detects this fault: anyone can learn that a plain file has a successor under embargo, and when that was
published.

Expected: `info` of that name gives the same answer as without a successor. CONTROL=1 publishes the
successor without --base.
"""

from pathlib import Path

from harness import report_result
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, flip_scattered_bits, get_name

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
base_source, source = studio.network.create_source(3_000_000), Path("successor")
source.write_bytes(flip_scattered_bits(base_source.read_bytes(), 0))
content_id = studio.require_command("publish", base_source, get_name("1.0")).result["content_id"]
base_arguments = () if IS_CONTROL else ("--base", get_name("1.0"))
studio.require_command("publish", source, get_name("secret-2.0"), "--embargo", *base_arguments)
info = studio.run_console_command("info", get_name(f"1.0/.rankcast/{content_id}/successors"))
report_result(
    info.exit_code == 4,
    f"info of the marker: exit {info.exit_code}, published_at {info.result.get('published_at')}",
)
