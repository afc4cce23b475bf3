"""After a kill, the fetch of a pack exits 6 for lack of space that its own earlier attempt uses, also after
`discard`.

The first attempt has copied 20 MB of overridden files to `.rankcast-overridden`. The space check counts them
again, and `discard` does not remove them. 30 MB were free, and the installation needs 21 MB.

Promise: docs/launcher-guide.md (after a kill, "the same command resumes") and `discard` deletes what
unfinished fetches have stored.
Expected: the second fetch exits 0. CONTROL=1 omits the first attempt.
"""

from harness import report_result, require_condition
from installation import OUTPUT, ComponentNetwork, build_rename_fault
from operations import IS_CONTROL
from outputs import Volume
from tree_network import generate_bytes

trees = ComponentNetwork()
trees.publish_component("game/1", {"game.bin": b"game", "voices.pak": generate_bytes(1, 20_000_000)})
trees.publish_component("french/1", {"voices.pak": generate_bytes(2, 1_000_000)}, priority=1)
volume = Volume("ext4", OUTPUT.parent, 100 << 20, "-m 0")
trees.install_components("game/1")
volume.fill_volume(30_000_000)
if not IS_CONTROL:
    killed = trees.fetch_component(
        "french/1", environment=build_rename_fault("/commit.removing", should_kill=True)
    )
    require_condition(killed.exit_code == -9, f"expected a killed fetch, got {killed.format_outcome()}")
fetch = trees.fetch_component("french/1")
if fetch.exit_code != 0:
    trees.run_offline_command("discard")
later_fetch = trees.fetch_component("french/1")
report_result(
    fetch.exit_code == 0,
    f"expected exit 0, got {fetch.format_outcome()}, and exit {later_fetch.exit_code} after discard",
)
