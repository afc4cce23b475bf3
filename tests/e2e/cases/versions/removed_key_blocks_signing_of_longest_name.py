"""Detects this fault: a directory with a name of 512 bytes cannot be signed again after the removal of its
key, if it was published with an option that the repeat lacks.

Expected: `publish` of the same files with the new key exits 0, and a console can fetch the version.
CONTROL=1 uses a name of 428 bytes.
"""

import subprocess
import time

from harness import report_result
from operations import run_fetch, run_studio_command, wait_until_ready
from studio import IS_CONTROL, Studio, get_name, write_tree

studio = Studio(2)
binary = studio.network.binary
wait_until_ready(*studio.origins, studio.router)
# Byte 428 is the first of a character.
name = get_name("1.0-").ljust(427, "x") + ("x" if IS_CONTROL else "\u00e9" + "x" * 83)
source = write_tree("source", {"text": " ".join(map(str, range(50_000))).encode()})
studio.require_command("publish", source, name, "--compression-level", "1")
subprocess.run([binary, "keygen", "new", "--network-key", "keys/network.key"], check=True)
for daemon in (*studio.origins, studio.router):
    daemon.reload_trust(["new"])
time.sleep(1)
publish = run_studio_command(binary, studio.origins, "publish", source, name, "--trust", "keys/publisher.pub",
                             key_directory="new")
time.sleep(0.5)
fetch = run_fetch(binary, [studio.router], name, "output", key_directories=["new"])
report_result(publish.exit_code == 0 and fetch.exit_code == 0,
              f"publish: {publish.format_outcome()[:100]}; fetch: exit {fetch.exit_code}")
