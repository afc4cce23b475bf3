"""Detects this fault: `release` exits 3 if the origins reach each other only through the publisher.

Expected: it exits 0, as `publish` does. With CONTROL=1, the origins are peers.
"""

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command
from studio import flip_scattered_bits, generate_bytes, write_tree


def publish_version(index, *arguments):
    source = write_tree(f"source{index}", {"game": flip_scattered_bits(generate_bytes(0, 600_000), index)})
    name = f"/game/{index}"
    require_success(run_studio_command(network.binary, origins, "publish", source, name, *arguments))


network = create_network()
origins = network.add_origins(3)
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins] if IS_CONTROL else []
    origin.start_process()
publish_version(1)
publish_version(2, "--base", "/game/1", "--embargo")
release = run_studio_command(network.binary, origins, "release", "/game/2")
report_result(release.exit_code == 0, f"expected exit 0, got {release.format_outcome()}")
