"""Detects this fault: a last-minute fix of one byte makes a new console preload the whole game again.

Trigger: 2.0 is under embargo, and changes `version.txt` of the public 1.9. A console without an installation
preloads it. The fix 2.0.1 has 2.0 as its base, and differs from it in one byte of a large file.

Expected: the preload of the fix downloads less than a quarter of the game. With CONTROL=1, `version.txt` is
the same in all versions.
"""

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, count_received_bytes, generate_bytes, get_name

FILE_COUNT = 30
FILE_BYTES = 1_000_000

studio = Studio(origin_count=2)
files = {f"data-{index:02}.pak": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
studio.publish_tree("1.9", files | {"version.txt": b"1.9"})
files["version.txt"] = b"1.9" if IS_CONTROL else b"2.0"
files["data-03.pak"] += b"x"
studio.publish_tree("2.0", files, "--base", get_name("1.9"), "--embargo")
require_success(studio.fetch_name(get_name("2.0"), "game", "--preload"))

files["data-03.pak"] += b"y"
publish = studio.publish_tree("2.0.1", files, "--base", get_name("2.0"), "--embargo")
preload_bytes = count_received_bytes(
    require_success(studio.fetch_name(get_name("2.0.1"), "game", "--preload")))
max_bytes = FILE_COUNT * FILE_BYTES // 4
report_result(preload_bytes < max_bytes, f"expected a preload of less than {max_bytes} bytes, got "
              f"{preload_bytes}; the publish stored {publish.result['stored_bytes']}")
