"""Detects this fault: after a restore of all origins, no origin becomes ready again, and no prefetch ends.

Trigger: version 1.1 is published with --base 1.0 after the backup. The router reports its records to the
restored origins, which lack the content. Those of the rollback delta are under the name of 1.0.

Expected: once `list` shows only names that every origin holds, /readyz is 200 and `prefetch` of 1.0 exits 0.
With CONTROL=1, the backup follows the publish of 1.1.
"""

import shutil

from harness import (NETWORK_KEY_ARGUMENTS, report_result, require_condition, require_success, run_tool,
                     wait_until)
from operations import (IS_CONTROL, get_admin_response, is_ready, run_rankcast, stop_daemon,
                        wait_until_ready)
from origin_support import recover_history, wait_until_current
from studio import Studio, flip_scattered_bits, generate_bytes, get_name

studio = Studio()
origins, router, binary = studio.origins, studio.router, studio.network.binary
old_name, new_name, channel = get_name("1.0"), get_name("1.1"), get_name("stable")
data = generate_bytes(1, 1_000_000)


def back_up_stores():
    wait_until_ready(*origins)
    for origin in origins:
        run_tool(f"cp -a {origin.store} backup-{origin.label}")


wait_until_ready(*origins, router)
studio.publish_tree("1.0", {"game.pak": data})
studio.require_command("channel", "set", channel, old_name)
if not IS_CONTROL:
    back_up_stores()
studio.publish_tree("1.1", {"game.pak": flip_scattered_bits(data, 1)}, "--base", old_name)
studio.require_command("channel", "set", channel, new_name)
if IS_CONTROL:
    back_up_stores()
require_success(studio.fetch_name(channel, "game"))

for origin in origins:
    stop_daemon(origin)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
    origin.start_process()
recover_history(origins)
require_condition(wait_until_current(origins), "the restored origins do not vote")
require_condition(wait_until(lambda: len(router.get_status()["routes"]) == len(origins), 10),
                  "the router does not reach the restored origins")
require_success(studio.run_console_command("list"))

studio.require_command("channel", "set", channel, old_name)
if IS_CONTROL:
    studio.require_command("unpublish", new_name)
studio.require_command("purge")
publications = require_success(studio.run_console_command("list")).result["publications"]
require_condition([(row["name"], len(row["holders"])) for row in publications] == [(old_name, len(origins))],
                  f"expected only {old_name}, on every origin, got {publications}")

prefetch = run_rankcast(binary, "prefetch", old_name, "--all", "--quiet", "--via", router,
                        *NETWORK_KEY_ARGUMENTS, "--timeout", 4)
are_origins_ready = wait_until(lambda: all(map(is_ready, origins)), 5)
report_result(are_origins_ready and prefetch.exit_code == 0,
              f"expected /readyz 200 and a prefetch with exit 0, got "
              f"{get_admin_response(origins[0], '/readyz')} and {prefetch.format_outcome()}")
