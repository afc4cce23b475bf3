"""After a recovery that loses a version under embargo, `mirror` exports that version's rollback delta and its
record.

Promise: docs/mirrors.md: only `--embargoed` copies ciphertext of a version under embargo. No command is
interrupted.
Trigger: 2.0 is published while the backups run, which copy `content/` last. The router reports its records,
and `recover-history` lists 2.0 as `lost`, but imports its rollback delta.
Expected: the mirror has only the files of 1.0. With CONTROL=1, the backups end before the publish.
"""

import shutil
import time
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, report_result, require_success
from operations import IS_CONTROL, run_rankcast
from recovery_support import RestoreStudio
from tree_network import generate_bytes, write_tree


def publish_version(version, *arguments):
    source = write_tree(
        f"build{version}", {"data.pak": generate_bytes(0), "game.bin": generate_bytes(version)}
    )
    return studio.require_command(
        "publish", source, f"/game/{version}.0", "--product=starfall", "--component=game", *arguments
    )


def export_mirror():
    require_success(
        run_rankcast(
            studio.binary,
            "mirror",
            "mirror",
            *NETWORK_KEY_ARGUMENTS,
            *TRUST_ARGUMENTS,
            *(f"--origin={origin}" for origin in studio.origins),
        )
    )
    return set(Path("mirror").glob("*/*"))


studio = RestoreStudio()
publish_version(1)
public_entries = export_mirror()
studio.back_up_stores()
publish_version(2, "--base=/game/1.0", "--embargo")
studio.wait_for_replication()
if not IS_CONTROL:
    for origin in studio.origins:
        shutil.copytree(origin.store / "content", origin.directory / "backup/content", dirs_exist_ok=True)
studio.restore_stores()
outcomes = studio.recover_history()
time.sleep(2)
new_entries = export_mirror() - public_entries
report_result(
    not new_entries,
    (
        f"2.0 is {outcomes.get('/game/2.0')}; the mirror has new entries in "
        f"{sorted(path.parent.name for path in new_entries)}"
    ),
)
