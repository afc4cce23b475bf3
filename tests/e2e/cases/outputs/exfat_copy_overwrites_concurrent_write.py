"""Detects this fault: on FUSE exFAT, a commit destroys what a user writes to a path that it is filling.

The user does not check whether the path exists. The commit is stopped after it has created the file, and
before its first write. It is then resumed, or killed and recovered.

Expected: the user's bytes survive, and the output has a whole version.
"""

import os
import signal
from pathlib import Path

from harness import report_result, require_condition, require_success, wait_until
from outputs import Volume, run_output_command, start_output_command
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
versions = [{"game.bin": b"game"}, {"game.bin": b"game", "profile.dat": generate_bytes(2, 3_000_000)}]
trees.publish_tree("1", versions[0])
trees.publish_tree("2", versions[1], "1")
volume = Volume("exfat", "disk", 64 << 20)
problems = []
for ending in ("resumed", "killed"):
    output = volume.directory / ending
    user_file = (output / "profile.dat").absolute()
    user_bytes = f"the profile of the {ending} commit".encode()
    require_success(trees.fetch_tree("1", output))
    require_success(trees.fetch_tree("2", output, ["--stage"]))
    trace = Path(f"trace-{ending}")
    trace.touch()
    commit = start_output_command(
        trees, "commit", output,
        f"strace -f -o {trace} -P {user_file} -e trace=write -e inject=write:error=EINTR:signal=STOP:when=1")
    is_stopped = wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), 60)
    require_condition(is_stopped, "the commit has not written")
    user_file.write_bytes(user_bytes)
    os.kill(int(trace.read_text().split()[0]), signal.SIGCONT if ending == "resumed" else signal.SIGKILL)
    commit.wait_for_exit()
    require_success(run_output_command(trees, "recover", output))
    paths = [path for path in volume.directory.rglob("*") if path.is_file()]
    if not any(path.read_bytes().startswith(user_bytes) for path in paths):
        problems.append(f"the {ending} commit has lost the user's bytes")
    if list_wrong_files(output, versions[1]):
        problems.append(f"the {ending} commit has not installed the version")
volume.unmount_image()
report_result(not problems, f"expected the user's bytes and the new version, got {problems}")
