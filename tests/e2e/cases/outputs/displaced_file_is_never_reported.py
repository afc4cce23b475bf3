"""Detects this fault: after an interrupted commit, a player's edited file is displaced, and no command
ever reports it.

Expected: one of the commands names the displaced file. CONTROL=1 runs `recover` first, which does. It
needs strace.
"""

import os
from pathlib import Path

from harness import report_result, require_condition, require_success
from outputs import find_files_with_content, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, has_update_marker

EDITED_SETTINGS = b"invert_mouse=true\n"

trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "settings.ini": b"invert_mouse=false\n"}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "game.bin": Executable(generate_bytes(2))}, "1")
interrupting_steps = {
    "offline-fetch": lambda output: trees.fetch_tree("2", output, paths=["127.0.0.1:7999"], timeout_s=1),
    "discard": lambda output: run_output_command(trees, "discard", output),
}

unreported_steps = []
for step_name, run_step in interrupting_steps.items():
    output = Path(step_name, "starfall")
    output.parent.mkdir()
    require_success(trees.fetch_tree("1", output))
    (output / "settings.ini").write_bytes(EDITED_SETTINGS)
    commands = [
        trees.fetch_tree(
            "2",
            output,
            prefix="strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=2",
        )
    ]
    require_condition(has_update_marker(output), "SIGKILL has not interrupted the commit")
    if os.environ.get("CONTROL"):
        commands.append(run_output_command(trees, "recover", output))
    commands += [run_step(output), require_success(trees.fetch_tree("2", output))]
    copies = find_files_with_content(output.parent, EDITED_SETTINGS)
    require_condition(len(copies) == 1, f"expected 1 copy of the edited file, got {copies}")
    print(
        f"{step_name}: the edited file is {copies[0]}; exit codes"
        f" {[command.exit_code for command in commands]}"
    )
    if not any(str(copies[0]) in command.stderr + str(command.result) for command in commands):
        unreported_steps.append(step_name)
report_result(
    not unreported_steps, f"expected a report of each displaced file, got none with {unreported_steps}"
)
