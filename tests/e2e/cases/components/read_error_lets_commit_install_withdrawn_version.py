"""A fetch reports the withdrawal of the staged version, but `commit` then installs it, if one read of the
fetch has failed.

Promise: `commit` "omits one that a fetch has found withdrawn" (docs/components.md, docs/cli.md).
Trigger: EIO in one `pread` of the fetch; the case tries each in turn.
Expected: after exit 4 of the fetch, `commit` keeps the installed version. With CONTROL=1, no call fails.
"""

from read_faults import read_output_files, sweep_read_faults
from harness import report_result, require_condition
from installation import ComponentNetwork
from tree_network import NAME_PREFIX

trees = ComponentNetwork()
old_files = {"game.bin": b"old"}
trees.publish_component("game/1", old_files)
trees.publish_component("game/2", {"game.bin": b"withdrawn"}, "game/1")
trees.install_components("game/1")
trees.stage_components("game/2")
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/game/2"])
for call, fetch in sweep_read_faults(
    lambda environment: trees.fetch_component("game/2", environment=environment), "pread "
):
    require_condition(
        call or fetch.exit_code == 4, f"expected exit 4 without a fault, got {fetch.format_outcome()}"
    )
    commit, files = trees.run_offline_command("commit"), read_output_files()
    if fetch.exit_code == 4 and files != old_files:
        report_result(
            False, f"expected {old_files}, got {files} after EIO in {call}; commit: {commit.format_outcome()}"
        )
report_result(True, "no commit has installed the version after a fetch had reported its withdrawal")
