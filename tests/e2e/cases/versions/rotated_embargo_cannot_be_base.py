"""Detects this fault: after a key rotation, a version under embargo cannot be the base of a last-minute fix.

Trigger: the steps of "Rotating keys" in docs/deployment.md, and then the first command of the fixed build in
docs/releases.md. The new key exits 5 because it cannot derive the release key, and the old one is removed.

Expected: the publish exits 0. With CONTROL=1, no key is rotated.
"""

import subprocess
import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from studio import generate_bytes, get_name, write_tree

OLD_TRUST_ARGUMENTS = ["--trust", "keys/publisher.pub"]

network = create_network()
origins = network.start_origins(2)
wait_until_ready(*origins)
key_directory = "keys"


def run_command(*arguments):
    return run_studio_command(network.binary, origins, *arguments, key_directory=key_directory)


def publish_version(label, file_count, *arguments):
    source = write_tree(label, {f"{index}.pak": generate_bytes(index) for index in range(file_count)})
    return run_command("publish", source, get_name(label), *arguments)


def reload_trust(key_directories):
    for origin in origins:
        origin.reload_trust(key_directories)
    time.sleep(1)


require_success(publish_version("1.9", 1))
require_success(publish_version("2.0", 2, "--base", get_name("1.9"), "--embargo"))
if not IS_CONTROL:
    key_directory = "new"
    subprocess.run([network.binary, "keygen", "new", *NETWORK_KEY_ARGUMENTS], check=True, capture_output=True)
    reload_trust(["keys", "new"])
    require_success(publish_version("1.9", 1, *OLD_TRUST_ARGUMENTS))
require_success(run_command("release", get_name("2.0"), "--at", "2050-03-01T17:00:00Z"))
reload_trust([key_directory])

fix = publish_version("2.0.1", 3, "--base", get_name("2.0"), "--embargo", *OLD_TRUST_ARGUMENTS)
report_result(fix.exit_code == 0, f"publish: {fix.format_outcome()}")
