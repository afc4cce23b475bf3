"""After an interrupted `commit`, `fetch --stage` of another component exits 6, and blames a missing
statement.

Promise: docs/components.md: "Each component has its own preload, staged version and unfinished download."
Trigger: the game and a pack list one file with different bytes, and the pack overrides it. An update of the
game is staged, and `commit` is killed at each fsync in turn. Where `recover` then reports `none`, the
launcher stages an update of the pack. With CONTROL=1, the first `commit` is left out.
Expected: the fetch exits 0, and `commit` installs the pack's update.
"""

import json
import subprocess

from harness import build_preload_environment, report_result, require_condition, require_success
from studio import IS_CONTROL, Studio, get_name

KILL_SOURCE = r"""
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int fsync(int descriptor) {
  static _Atomic int call_count;
  if (++call_count == atoi(getenv("KILL_AT_FSYNC"))) kill(getpid(), SIGKILL);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}
"""

studio = Studio(2)
environment = build_preload_environment(KILL_SOURCE)


def run_offline_command(kind, output, **options):
    return subprocess.run(
        [studio.network.binary, kind, output, "--json"], capture_output=True, text=True, **options
    )


def list_versions(output):
    return [
        component["version"]
        for component in json.loads(run_offline_command("installed", output).stdout)["components"]
    ]


for priority, component in enumerate(("game", "pack")):
    for version in "12":
        studio.publish_tree(
            f"{component}-{version}",
            {"text": component.encode(), component: version.encode()},
            "--product=starfall",
            f"--component={component}",
            f"--priority={priority}",
        )
failures, trial_count = [], 0
for call_number in range(1, 2 if IS_CONTROL else 16):
    output = f"output{call_number}"
    for label, arguments in (("game-1", []), ("pack-1", []), ("game-2", ["--stage"])):
        require_success(studio.fetch_name(get_name(label), output, *arguments))
    if not IS_CONTROL:
        run_offline_command("commit", output, env={**environment, "KILL_AT_FSYNC": str(call_number)})
        if json.loads(run_offline_command("recover", output).stdout).get("action") != "none" or get_name(
            "game-2"
        ) in list_versions(output):
            continue  # The commit has been completed or rolled back.
    trial_count += 1
    fetch = studio.fetch_name(get_name("pack-2"), output, "--stage")
    run_offline_command("commit", output)
    if fetch.exit_code or get_name("pack-2") not in list_versions(output):
        failures.append(f"kill at fsync {call_number}: {fetch.format_outcome()}")
require_condition(trial_count, "no kill has left the update staged")
report_result(
    not failures,
    f"{len(failures)} of {trial_count} trials failed" + "".join(f"; {failure}" for failure in failures[:1]),
)
