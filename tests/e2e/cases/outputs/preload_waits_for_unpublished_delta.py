"""Detects this fault: a preload of a published version fails as unavailable, and so does every rerun,
after the unpublish of a skipped version.

Expected: the preload and its rerun exit 0. With CONTROL=1, the player has edited no file.
"""

from pathlib import Path

from harness import report_result
from preloaded_chain import OUTPUT, publish_chain, start_partial_preload
from studio import IS_CONTROL, Studio, get_name

studio = Studio(origin_count=2)
publish_chain(studio)
if not IS_CONTROL:
    Path(OUTPUT, "settings.cfg").write_bytes(b"edited by the player")
preload = start_partial_preload(studio)
studio.require_command("unpublish", get_name("1.1"))
preload.wait_for_exit()
rerun = studio.fetch_name(get_name("1.2"), OUTPUT, "--preload")
report_result(
    preload.exit_code == 0 and rerun.exit_code == 0,
    f"the preload exited {preload.exit_code}, and its rerun gave {rerun.format_outcome()[:150]}",
)
