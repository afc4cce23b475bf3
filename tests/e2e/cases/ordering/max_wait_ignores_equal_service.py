"""A mirror's `--max-wait` has no effect at a full router with `--service equal`.

Promise: docs/mirrors.md, `--max-wait` is the longest wait for a full router (Limits lists this fault).
Trigger: 8 consoles fetch 12 MB at 16 Mbit/s each, which takes 6 s, from a router with an egress limit of 16
Mbit/s. The mirror has `--max-wait 2`.
Expected: all finish within 30 s, where equal shares take 50 s. CONTROL=1 uses `--service ordered`.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success, wait_until
from operations import wait_until_ready
from studio import IS_CONTROL

CONSOLE_COUNT, MAX_DURATION_S = 8, 30

studio = MirroredNetwork()
settings = {"egress-limit": "16Mbit/s", "service": "ordered" if IS_CONTROL else "equal"}
router = studio.network.start_router("full", studio.origins, settings)
studio.require_command("publish", studio.network.create_source(12_000_000), "/game/1.0")
require_success(studio.run_mirror("--max-wait", 2))
wait_until_ready(router)
server = MirrorServer()
fetches = [
    studio.start_fetch(
        "/game/1.0", [router, server], f"output{index}", "--rate-limit", "16Mbit/s", timeout_s=60
    )
    for index in range(CONSOLE_COUNT)
]
wait_until(lambda: all(fetch.process.poll() is not None for fetch in fetches), MAX_DURATION_S)
finished_count = sum(fetch.process.poll() == 0 for fetch in fetches)
request_count = sum(path.startswith("/content/") for path in server.requested_paths)
report_result(
    finished_count == CONSOLE_COUNT,
    (
        f"{finished_count} of {CONSOLE_COUNT} consoles finished in {MAX_DURATION_S} s;"
        f" {request_count} requests for objects"
    ),
)
