"""Detects this fault: release 968c958 has moved a version under embargo to a new key without its aliases,
and no command moves those.

Expected: `release NAME --at TIME` with the new key signs them, so consoles can preload the version after the
removal of the old key. CONTROL=1 omits the command of the earlier release.
"""

import subprocess
import time

from harness import report_result, require_success
from operations import get_release_binary, run_fetch, run_studio_command
from studio import IS_CONTROL, Studio, generate_bytes, get_name


def reload_trust(key_directories):
    for daemon in (*studio.origins, studio.router):
        daemon.reload_trust(key_directories)
    time.sleep(1)


studio = Studio()
binary, name = studio.network.binary, get_name("2.0")
files = {"assets.pak": generate_bytes(1, 4_000_000)}
studio.publish_tree("1.0", files)
studio.publish_tree("2.0", files | {"level": generate_bytes(2)}, "--embargo", "--base", get_name("1.0"))
subprocess.run([binary, "keygen", "new", "--network-key", "keys/network.key"], check=True)
reload_trust(["keys", "new"])
arguments = ("release", name, "--at", "2100-01-01T00:00:00Z")
for program in [binary] if IS_CONTROL else [get_release_binary("RANKCAST_968C958"), binary]:
    require_success(run_studio_command(program, studio.origins, *arguments, key_directory="new"))
reload_trust(["new"])
preload = run_fetch(binary, [studio.router], name, "game", "--preload", key_directories=["new"])
report_result(preload.exit_code == 0, f"preload: {preload.format_outcome()}")
