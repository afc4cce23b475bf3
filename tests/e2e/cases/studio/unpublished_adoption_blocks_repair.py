"""Promise: docs/recovery-guide.md, "Content is damaged on all origins: Repeat its publish", and
docs/publishing.md, "Publishing the same bytes again repairs damaged copies".

Trigger: a version without a base has adopted its predecessor, which the studio has then unpublished. The last
generation of the version, which has its index, is damaged on both origins.

Expected: the same publish command repairs it. With CONTROL=1, the predecessor is still published.
"""

from harness import PUBLISHER_ARGUMENTS, flip_bit, report_result, require_condition
from operations import IS_CONTROL, restart_daemon, wait_until_ready
from studio_guides import GAME, Fleet, generate_bytes
from trees import create_tree

fleet = Fleet()
fleet.publish_files("/game/1.9", {"data.pak": generate_bytes(1)})
arguments = [
    "publish",
    create_tree("build", {"data.pak": generate_bytes(2, 3_000_000)}),
    "/game/2.0",
    "--quiet",
    *GAME,
    "--adopt=/game/1.9",
]
result = fleet.run_studio_command(*arguments).result
if not IS_CONTROL:
    fleet.run_studio_command("unpublish", "/game/1.9")
for origin in fleet.origins:
    paths = list(origin.store.rglob(f"{result['content_id']}.data"))
    require_condition(paths, f"{origin.label} has no data file of the version")
    flip_bit(paths[0], result["stored_bytes"] - 1000)
for daemon in (*fleet.origins, fleet.router):
    restart_daemon(daemon)
wait_until_ready(fleet.router)

repair = fleet.run_program(
    *arguments, *(f"--origin={origin}" for origin in fleet.origins), *PUBLISHER_ARGUMENTS, "--timeout=8"
)
fetch = fleet.run_fetch("/game/2.0") if repair.exit_code == 0 else None
report_result(
    fetch is not None and fetch.exit_code == 0,
    f"publish: exit {repair.exit_code}; fetch: {fetch.format_outcome() if fetch else 'not run'}",
)
