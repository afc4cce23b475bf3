"""Promise: docs/deployment.md, Rotating keys. After the removal of a stolen key, a `publish` of the same
files with the new `--key` and `--trust old.pub` makes each version fetchable again.

Trigger: the stolen key is that of a restricted prefix.

Expected: that command exits 0 for a version with a base. It is repeated after the transient exit 8 of
`restricted_base_gives_false_token_error`. With CONTROL=1, the prefix is public.
"""

import subprocess

from harness import (
    NETWORK_KEY_ARGUMENTS,
    create_network,
    report_result,
    require_condition,
    require_success,
    require_trigger,
    wait_until,
)
from operations import IS_CONTROL, get_admin_response, run_studio_command, wait_until_ready
from studio_guides import GAME, generate_bytes
from trees import create_tree

RUN_COUNT = 20
EXIT_NOT_ENTITLED = 8


def publish_version(version, key_directory, *arguments):
    return run_studio_command(
        network.binary,
        origins,
        "publish",
        sources[version],
        f"/paid/{version}",
        *GAME,
        *arguments,
        key_directory=key_directory,
        timeout_s=30,
    )


def repeat_publish(*arguments):
    """Returns the first run that does not exit 8, or the last one."""
    for _ in range(RUN_COUNT):
        if (command := publish_version(*arguments)).exit_code != EXIT_NOT_ENTITLED:
            break
    return command


network = create_network()
for directory in ("old", "new"):
    restriction = [] if IS_CONTROL else ["--restrict=/paid"]
    subprocess.check_output([network.binary, "keygen", directory, *NETWORK_KEY_ARGUMENTS, *restriction])
origins = network.start_origins(2, {"trust": ["old/publisher.pub"]})
wait_until_ready(*origins)
sources = {
    version: create_tree(f"build{version}", {"common": generate_bytes(0), "level": generate_bytes(version)})
    for version in (1, 2)
}
require_success(publish_version(1, "old"))
require_success(repeat_publish(2, "old", "--base=/paid/1"))

for origin in origins:
    origin.reload_trust(["new"])
for origin in origins:
    require_condition(
        wait_until(lambda: "untrusted_catalog" in get_admin_response(origin, "/healthz")[1], 30),
        f"{origin.label} still trusts the old key",
    )
command = repeat_publish(2, "new", "--trust=old/publisher.pub")
require_trigger(command.exit_code != EXIT_NOT_ENTITLED, f"all {RUN_COUNT} runs exit 8")
report_result(command.exit_code == 0, f"publish: expected exit 0, got {command.format_outcome()}")
