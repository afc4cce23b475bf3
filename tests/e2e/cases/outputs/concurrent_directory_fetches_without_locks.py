"""Detects this fault: without working file locks, two fetches to one directory destroy each other's
version.

Expected: one whole version after both fetches and `recover`. CONTROL=1 has working locks and one
spelling.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from outputs import Volume, run_output_command
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

FILE_COUNT = 10
TRACE_PREFIX = "strace -f -o /dev/null -e trace=flock,renameat2"
# The commit first moves every old file to its backup, and then every staged file to its path.
DELAY_OPTION = f"-e inject=renameat2:delay_enter=4000000:when={FILE_COUNT + 5}"

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
versions = {
    label: {f"data/{index}.pak": generate_bytes(f"{label} {index}") for index in range(FILE_COUNT)}
    for label in ("1", "2", "3")
}
for label, base_label in (("1", None), ("2", "1"), ("3", "2")):
    trees.publish_tree(label, versions[label], base_label)
volume = Volume("exfat", "card", 64 << 20)

failures = []
for variant, output, second_output, lock_option in (
    ("no flock", Path("starfall"), Path("starfall"), "-e inject=flock:error=ENOSYS"),
    ("two spellings", Path("card/starfall"), Path("card/Starfall"), ""),
):
    if is_control:
        second_output, lock_option = output, ""
    require_success(trees.fetch_tree("1", output))
    first_fetch = trees.start_fetch("2", output, prefix=f"{TRACE_PREFIX} {lock_option} {DELAY_OPTION}")
    require_condition(
        wait_until(Path(f"{output}.rankcast/commit.installing").exists, 20), "no commit has started"
    )
    second_fetch = trees.fetch_tree("3", second_output, prefix=f"{TRACE_PREFIX} {lock_option}")
    first_fetch.wait_for_exit()
    volume.unmount_image()
    volume.mount_image()  # FUSE caches each spelling separately.
    recovery = run_output_command(trees, "recover", output)
    wrong_file_counts = [len(list_wrong_files(output, version)) for version in versions.values()]
    print(
        f"{variant}: the fetches exit {first_fetch.exit_code} and {second_fetch.exit_code}, and recover "
        f"{recovery.exit_code}; wrong files of each version {wrong_file_counts}"
    )
    if all(wrong_file_counts):
        failures.append(variant)
volume.unmount_image()
report_result(not failures, f"expected one whole version, got none with {failures}")
