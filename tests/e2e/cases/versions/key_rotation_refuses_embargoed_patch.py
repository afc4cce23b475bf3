"""Detects this fault: no command moves a version to a new key while its base is under
embargo too.

Expected: `release NAME --at TIME` with the new key moves both, and consoles can preload both after the
removal of the old key. CONTROL=1 publishes the patch without --base.
"""

import subprocess
import time

from harness import report_result, require_success
from operations import run_fetch, run_studio_command
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def reload_trust(key_directories):
    for daemon in (*studio.origins, studio.router):
        daemon.reload_trust(key_directories)
    time.sleep(1)


def move_to_new_key(label):
    return run_studio_command(
        binary,
        studio.origins,
        "release",
        get_name(label),
        "--at",
        "2100-01-01T00:00:00Z",
        key_directory="new",
    )


studio = Studio()
binary = studio.network.binary
files = {"assets.pak": generate_bytes(1, 2_000_000), "game": generate_bytes(2)}
studio.publish_tree("2.0", files, "--embargo")
base_arguments = () if IS_CONTROL else ("--base", get_name("2.0"))
studio.publish_tree("2.0.1", {**files, "game": generate_bytes(3)}, "--embargo", *base_arguments)
if (
    subprocess.run(
        [binary, "keygen", "new", "--network-key", "keys/network.key"], capture_output=True
    ).returncode
    != 0
):
    studio.network.generate_keys("new")  # Earlier releases lack the option.
reload_trust(["keys", "new"])
require_success(move_to_new_key("2.0"))
release = move_to_new_key("2.0.1")
reload_trust(["new"])
preload = run_fetch(binary, [studio.router], get_name("2.0.1"), "game", "--preload", key_directories=["new"])
report_result(
    release.exit_code == 0 and preload.exit_code == 0,
    f"release --at: {release.format_outcome()}; preload: {preload.format_outcome()}",
)
