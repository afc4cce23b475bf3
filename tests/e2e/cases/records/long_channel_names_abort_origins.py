"""Detects this fault: 32 channels with long names make every origin abort whenever a neighbor loads its
log, also after each restart.

Expected: `channel set` exits 2, or no origin exits, and an unrelated name stays fetchable. With
CONTROL=1, the names have 300 bytes instead of 400.
"""

from harness import NAME, PUBLISHER_ARGUMENTS, create_network, report_result, require_success, wait_until
from origin_support import IS_CONTROL, start_mesh

NAME_BYTES = 300 if IS_CONTROL else 400


def list_exit_codes():
    wait_until(lambda: all(origin.process.poll() is not None for origin in origins), 3)
    return [origin.process.poll() for origin in origins]


network = create_network()
origins = network.add_origins(4)
start_mesh(origins)
router = network.start_router("router", origins)
publish = network.publish_content(1_000_000, origins)
target_name = "/game/build-".ljust(NAME_BYTES, "x")
require_success(network.publish_file(network.create_source(1000), target_name, origins))
origin_arguments = [word for origin in origins for word in ("--origin", origin.address)]
for index in range(64):
    channel_name = f"/game/channel-{index}-".ljust(NAME_BYTES, "x")
    command = network.run_command(
        "channel", [], ["set", channel_name, target_name, *origin_arguments, *PUBLISHER_ARGUMENTS]
    )
    if command.exit_code == 2:
        report_result(True, "`channel set` refuses the names with exit 2")
    require_success(command)
require_success(network.fetch_name(NAME, [router]))

router.restart_process()
first_exit_codes = list_exit_codes()
print(f"after a router restart: {first_exit_codes}; {origins[0].log_path.read_text().splitlines()[-1]}")
for origin in origins:
    origin.restart_process()
second_exit_codes = list_exit_codes()
fetch = network.fetch_name(NAME, [router])
report_result(
    first_exit_codes == second_exit_codes == [None] * 4 and fetch.sha256 == publish.sha256,
    (
        f"expected 4 running origins and fetch exit 0; got the origin exit codes {first_exit_codes} after a"
        f" router restart, {second_exit_codes} after their own restart, and fetch exit {fetch.exit_code}"
    ),
)
