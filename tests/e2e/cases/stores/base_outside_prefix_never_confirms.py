"""Detects this fault: `publish --base` waits for its whole timeout and fails, if the base is outside the
--prefix of the version's origins.

Expected: exit 0, or a refusal that does not wait for the timeout. With CONTROL=1, the last two origins
also store /game.
"""

from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_success
from origin_support import IS_CONTROL, start_mesh

TIMEOUT_S = 15


def publish_directory(directory, name, arguments=()):
    return network.run_command(
        "publish",
        origins,
        [directory, name, "--quiet", *arguments, *PUBLISHER_ARGUMENTS],
        timeout_s=TIMEOUT_S,
    )


network = create_network()
origins = network.add_origins(4)
for index, origin in enumerate(origins):
    origin.settings["prefix"] = ["/game"] if index < 2 else ["/dlc", "/game"] if IS_CONTROL else ["/dlc"]
start_mesh(origins)
Path("build").mkdir()
Path("build/assets").write_bytes(network.rng.randbytes(4_000_000))
require_success(publish_directory("build", "/game/1"))
Path("build/expansion").write_bytes(network.rng.randbytes(1_000_000))
publish = publish_directory("build", "/dlc/1", ["--base", "/game/1"])
print(publish.format_outcome())
report_result(
    publish.exit_code == 0 or publish.elapsed_s < TIMEOUT_S,
    f"expected exit 0 or an immediate refusal, got exit {publish.exit_code} after {publish.elapsed_s:.1f} s",
)
