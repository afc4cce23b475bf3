"""Detects this fault: an acknowledged `channel set --at-release` is lost when the disks of the origins
are replaced one at a time.

Expected: the channel resolves to the released version. With CONTROL=1, one disk is kept.
"""

from harness import create_network, report_result, require_success, wait_until
from operations import IS_CONTROL, replace_disk, run_rankcast, run_studio_command, wait_until_ready

OLD_NAME, NEW_NAME, CHANNEL = (f"/cilverne/starfall/{label}" for label in ("1.9", "2.0", "stable"))


def get_channel_target():
    return require_success(run_rankcast(network.binary, "info", CHANNEL, "--via", router)).result["name"]


network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
for arguments in (
    ["publish", network.create_source(100_000), OLD_NAME],
    ["channel", "set", CHANNEL, OLD_NAME],
    ["publish", network.create_source(100_000), NEW_NAME, "--embargo"],
    ["channel", "set", CHANNEL, NEW_NAME, "--at-release"],
):
    require_success(run_studio_command(network.binary, origins, *arguments))
for origin in origins[1:] if IS_CONTROL else origins:
    replace_disk(origin)
    wait_until_ready(*origins)
    wait_until(lambda: any(origin.store.glob("records/*.switch")), timeout_s=3)
require_success(run_studio_command(network.binary, origins, "release", NEW_NAME))
wait_until(lambda: get_channel_target() == NEW_NAME, timeout_s=10)
report_result(
    get_channel_target() == NEW_NAME,
    f"expected the target {NEW_NAME} after the release, got {get_channel_target()}",
)
