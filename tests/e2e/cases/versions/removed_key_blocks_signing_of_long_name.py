"""Detects this fault: a version with a name of 420 bytes cannot be signed again after the removal of its key.

Expected: `publish` of the same files with the new key exits 0, and a console can fetch the version.
CONTROL=1 uses names of 400 bytes.
"""

import subprocess
import time

from harness import report_result, require_success
from operations import run_fetch, run_studio_command, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name, write_tree


def sign_with_new_key(source, name):
    return run_studio_command(binary, studio.origins, "publish", source, name, "--trust",
                              "keys/publisher.pub", key_directory="new")


studio = Studio(2)
binary = studio.network.binary
wait_until_ready(*studio.origins, studio.router)
base_name, name = (get_name(label).ljust(400 if IS_CONTROL else 420, "x") for label in ("1.0-", "1.1-"))
files = {"assets.pak": generate_bytes(1, 1_000_000), "game": generate_bytes(2)}
base_source, source = write_tree("base", files), write_tree("patch", {**files, "game": generate_bytes(3)})
studio.require_command("publish", base_source, base_name)
studio.require_command("publish", source, name, "--base", base_name)
if subprocess.run([binary, "keygen", "new", "--network-key", "keys/network.key"],
                  capture_output=True).returncode != 0:
    studio.network.generate_keys("new")  # Earlier releases lack the option.
for daemon in (*studio.origins, studio.router):
    daemon.reload_trust(["new"])
time.sleep(1)
require_success(sign_with_new_key(base_source, base_name))
publish = sign_with_new_key(source, name)
time.sleep(0.5)
fetch = run_fetch(binary, [studio.router], name, "output", key_directories=["new"])
report_result(publish.exit_code == 0 and fetch.exit_code == 0,
              f"publish: {publish.format_outcome()[:100]}; fetch: exit {fetch.exit_code}")
