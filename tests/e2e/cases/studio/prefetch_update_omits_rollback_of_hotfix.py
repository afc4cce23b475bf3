"""Promise: docs/cli.md, prefetch. `--update` loads "all that a console with an intact base or successor
reads". docs/updates.md counts successors up to 4 versions ahead.

Trigger: consoles have a release and its hotfix. The studio rolls back to the version before both, and warms
the router with `prefetch --all --update`, which exits 0.

Expected: the rollback needs no data from the origins, which the case stops. With CONTROL=1, the console lacks
the hotfix.
"""

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_success
from operations import IS_CONTROL, restart_daemon, wait_until_ready
from studio_guides import GAME, Fleet, generate_bytes

fleet = Fleet()
files = {f"level{index}.pak": generate_bytes(index, 3_000_000) for index in range(5)}
fleet.publish_files("/game/1.9", files, *GAME)
files["level0.pak"] = generate_bytes(10, 3_000_000)
fleet.publish_files("/game/2.0", files, *GAME, "--base=/game/1.9")
files["level1.pak"] = generate_bytes(11, 3_000_000)
fleet.publish_files("/game/2.0.1", files, *GAME, "--base=/game/2.0")
fleet.require_fetch("/game/2.0" if IS_CONTROL else "/game/2.0.1")
restart_daemon(fleet.router)
wait_until_ready(fleet.router)
prefetch = require_success(
    fleet.run_program(
        "prefetch", "/game/1.9", "--all", "--update", f"--via={fleet.router}", *NETWORK_KEY_ARGUMENTS
    )
)
for origin in fleet.origins:
    origin.kill_process()

fetch = fleet.run_fetch("/game/1.9")
report_result(
    fetch.exit_code == 0,
    (
        f"the prefetch has loaded {prefetch.result['size_bytes']} bytes; rollback:"
        f" {fetch.format_outcome()[:120]}"
    ),
)
