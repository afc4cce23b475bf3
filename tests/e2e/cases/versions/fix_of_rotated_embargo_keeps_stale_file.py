"""Detects this fault: a fix whose `--base` has changed its key under embargo is installed beside that base.

Trigger: a first version is published under embargo and moved to a new key. The fix drops one of its files.
The base is released, and the publish of the fix is repeated as its warning advises, before its own release.

Expected: the update from the base to the fix leaves only the files of the fix. With CONTROL=1, no key is
rotated.
"""

import subprocess
import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, read_tree, run_fetch, run_studio_command, wait_until_ready
from studio import generate_bytes, get_name, write_tree

BASE_FILES = {"data.pak": generate_bytes(1, 1_000_000), "audio.pak": generate_bytes(2), "cut.pak": b"cut"}
FIX_FILES = {"data.pak": BASE_FILES["data.pak"] + b"fix", "audio.pak": generate_bytes(2), "new.pak": b"new"}

network = create_network()
origins = network.start_origins(2)
wait_until_ready(*origins)
key_directory = "keys"


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments, key_directory=key_directory))


def install_version(label):
    return require_success(
        run_fetch(network.binary, origins[:1], get_name(label), "game", key_directories=[key_directory]))


run_command("publish", write_tree("base", BASE_FILES), get_name("1.0"), "--embargo")
if not IS_CONTROL:
    key_directory = "new"
    subprocess.run([network.binary, "keygen", "new", *NETWORK_KEY_ARGUMENTS], check=True, capture_output=True)
    for origin in origins:
        origin.reload_trust(["keys", "new"])
    time.sleep(1)
run_command("release", get_name("1.0"), "--at", "2050-03-01T17:00:00Z")
fix_arguments = ["publish", write_tree("fix", FIX_FILES), get_name("1.1"), "--base", get_name("1.0"),
                 "--embargo"]
run_command(*fix_arguments)
run_command("release", get_name("1.0"))
install_version("1.0")
run_command(*fix_arguments)
run_command("release", get_name("1.1"))
update = install_version("1.1")
files = read_tree("game")
report_result(files == FIX_FILES,
              f"expected {sorted(FIX_FILES)}, got {sorted(files)} after {update.format_outcome()}")
