"""Detects this fault: every new installation downloads the bytes that a version has removed from a file of
more than 64 KiB, although the base with those bytes is unpublished.

Expected: neither the origins nor a download of 1.1 hold the credential. With CONTROL=1, 1.1 deletes the file.
"""

from pathlib import Path

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(origin_count=2)
credential = generate_bytes(9, 2000)
files = {"game.pak": generate_bytes(1, 3_000_000)}
program = generate_bytes(2, 100_000)
studio.publish_tree("1.0", files | {"server": program + credential})
studio.publish_tree("1.1", files | ({} if IS_CONTROL else {"server": program}), "--base", get_name("1.0"))
studio.require_command("unpublish", get_name("1.0"))

require_success(studio.fetch_name(get_name("1.1"), "console", "--preload"))
paths = [*Path("console.rankcast/preload").iterdir()]
paths += [path for origin in studio.origins for path in (origin.store / "content").glob("*.data")]
copy_count = sum(credential in path.read_bytes() for path in paths)
report_result(copy_count == 0, f"expected no copy of the credential, got {copy_count}")
