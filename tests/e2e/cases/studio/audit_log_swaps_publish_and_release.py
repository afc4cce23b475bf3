"""Promise: docs/monitoring.md, Who changed a name. The origins log which identity has published and which has
released each name; a scheduled release has that line when it is scheduled.

Trigger: `builder` publishes under embargo, and `manager` schedules the release with `release --at`. After the
release, `builder` repeats its publish, as for a repair or a key rotation.

Expected: no line says that `manager` has published the name, or that `builder` has released it. With
CONTROL=1, the release is immediate, and the publish is not repeated.
"""

import re
import time
from pathlib import Path


from harness import report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, enroll_node
from studio import format_time
from studio_guides import Fleet, generate_bytes

fleet = Fleet()
identities = {name: enroll_node(fleet.network.binary, name, "publisher") for name in ("builder", "manager")}


def run_as(identity, *arguments):
    require_success(
        fleet.run_program(
            *arguments,
            *(f"--origin={origin}" for origin in fleet.origins),
            "--key=keys/publisher.key",
            f"--identity={identities[identity]}",
        )
    )


Path("patch").write_bytes(generate_bytes(1))
publish_arguments = ["publish", "patch", "/game/2.0", "--embargo", "--quiet"]
run_as("builder", *publish_arguments)
run_as("manager", "release", "/game/2.0", *([] if IS_CONTROL else ["--at", format_time(time.time() + 3)]))
require_condition(
    wait_until(lambda: fleet.run_fetch("/game/2.0").exit_code == 0, 20), "the name was not released"
)
if not IS_CONTROL:
    run_as("builder", *publish_arguments)

time.sleep(0.5)
changes = re.findall(r"audit: identity (\S+) .*?record \d+: (\S+)", fleet.origins[0].log_path.read_text())
require_condition(changes, "the log has no audit line")
report_result(
    not {("manager", "publish"), ("builder", "release")} & set(changes),
    f"expected only publishes by builder and a release by manager, got {changes}",
)
