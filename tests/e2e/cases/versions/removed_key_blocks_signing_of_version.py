"""Detects this fault: after a leaked publisher key is removed, no publish can move a version with --base
to the new key.

Expected: the publish signs the stored content again, as it does for a plain file, and the version
installs. CONTROL=1 removes the old key only after that publish.
"""

import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_fetch, run_studio_command, wait_until_ready
from studio import generate_bytes, get_name, write_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
base_name, name = get_name("1.0"), get_name("1.1")
files = {"assets.pak": generate_bytes(1, 3_000_000), "game": generate_bytes(2)}
base_source = write_tree("source-1.0", files)
source = write_tree("source-1.1", {**files, "game": generate_bytes(3)})
for arguments in (
    ("publish", base_source, base_name),
    ("publish", source, name, "--base", base_name),
    ("unpublish", base_name),
):
    require_success(run_studio_command(network.binary, origins, *arguments))


def reload_trust(key_directories):
    for daemon in (*origins, router):
        daemon.reload_trust(key_directories)
    time.sleep(1)


network.generate_keys("new")
reload_trust(["keys", "new"] if IS_CONTROL else ["new"])
for base_arguments in (("--base", base_name), ()):
    publish = run_studio_command(
        network.binary,
        origins,
        "publish",
        source,
        name,
        *base_arguments,
        "--trust",
        "keys/publisher.pub",
        key_directory="new",
    )
    if publish.exit_code == 0:
        break
reload_trust(["new"])
fetch = run_fetch(network.binary, [router], name, "output", key_directories=["new"])
report_result(fetch.exit_code == 0, f"publish: {publish.format_outcome()}; fetch: exit {fetch.exit_code}")
