"""Without a fault, `commit` installs one of two staged components and exits 6 with "has the wrong executable
bit".

Promise: docs/components.md: "`commit` installs all staged versions"; docs/cli.md: it exits 6 if a file "has
changed".
Trigger: the game overrides a file of a pack. The pack's update only makes that file executable, and the
game's update drops it. The launcher stages the pack and then the game. With CONTROL=1, the pack's update also
changes the file's bytes.
Expected: `commit` exits 0, and the file is the pack's, and executable.
"""

import subprocess
from pathlib import Path

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, get_name, write_tree

studio = Studio(2)
new_data = b"fixed" if IS_CONTROL else b"pack"
write_tree("source-pack-2", {"helper": new_data}).joinpath("helper").chmod(0o755)
for label, files in (
    ("game-1", {"helper": b"game"}),
    ("pack-1", {"helper": b"pack"}),
    ("pack-2", {}),
    ("game-2", {}),
):
    component = label[:4]
    studio.publish_tree(
        label,
        {**files, component: label.encode()},
        "--product=starfall",
        f"--component={component}",
        f"--priority={int(component == 'game')}",
    )
    require_success(
        studio.fetch_name(get_name(label), "output", *(["--stage"] if label.endswith("2") else []))
    )
commit = subprocess.run([studio.network.binary, "commit", "output"], capture_output=True, text=True)
helper = Path("output/helper")
report_result(
    commit.returncode == 0 and helper.read_bytes() == new_data and helper.stat().st_mode & 0o100,
    f"commit: exit {commit.returncode} {' '.join(commit.stderr.split())}",
)
