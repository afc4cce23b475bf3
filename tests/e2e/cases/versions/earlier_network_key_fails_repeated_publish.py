"""Detects this fault: `publish` with an unpublished --base exits 3 instead of signing the version again, if
its --trust file names an earlier network key.

Expected: exit 0. With CONTROL=1, the file names the present network key.
"""

import subprocess

from harness import report_result
from operations import wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
wait_until_ready(*studio.origins)
network_arguments = ["--network-key", "keys/network.key"] if IS_CONTROL else []
subprocess.run([studio.network.binary, "keygen", "earlier", *network_arguments], check=True)
files = {"assets.pak": generate_bytes(1)}
studio.publish_tree("1.0", files)
studio.publish_tree("1.1", files | {"level": b"1"}, "--base", get_name("1.0"))
studio.require_command("unpublish", get_name("1.0"))
publish = studio.run_command("publish", "source-1.1", get_name("1.1"), "--base", get_name("1.0"), "--trust",
                             "earlier/publisher.pub", timeout_s=5)
report_result(publish.exit_code == 0, f"publish: {publish.format_outcome()}")
