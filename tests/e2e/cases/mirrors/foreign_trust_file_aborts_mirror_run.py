"""A name whose `--trust` file names another network key aborts `mirror`, before it exports or renews any
later name.

Promise: docs/mirrors.md, a run fails for a name only after it has exported all others.
Trigger: a partner has made its key with a plain `keygen`, and both keys are limited to their prefixes. The
partner's prefix sorts first.
Expected: the mirror has the studio's own name. With CONTROL=1, the partner's prefix sorts last.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import NETWORK_KEY_ARGUMENTS, report_result
from operations import restart_daemon, run_rankcast, wait_until_ready
from studio import IS_CONTROL

partner_prefix = "/partner" if IS_CONTROL else "/arcade"
studio = MirroredNetwork()
studio.network.generate_keys("partner")
trust_files = ["keys/publisher.pub=/game", f"partner/publisher.pub={partner_prefix}"]
for origin in studio.origins:
    origin.settings["trust"] = trust_files
    restart_daemon(origin)
wait_until_ready(*studio.origins)
studio.require_command(
    "publish", studio.network.create_source(1000), f"{partner_prefix}/1.0", key_directory="partner"
)
studio.require_command("publish", studio.network.create_source(1000), "/game/1.0")
for _ in range(2):
    mirror = run_rankcast(
        studio.binary,
        "mirror",
        "mirror",
        *NETWORK_KEY_ARGUMENTS,
        *(f"--origin={origin}" for origin in studio.origins),
        *(f"--trust={path}" for path in trust_files),
    )
fetch = studio.run_fetch("/game/1.0", [MirrorServer()], "output", timeout_s=3)
report_result(
    fetch.exit_code == 0,
    f"the fetch of /game/1.0 exited {fetch.exit_code}; `mirror` had {mirror.format_outcome()}",
)
