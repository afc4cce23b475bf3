"""A queued update does not lock its directory, so an uninstall succeeds, and the update then installs the
component again.

The lock of a directory is taken only once the fetch has resolved its name, which a Queue postpones until its
turn.

Promise (docs/library.md, Several titles): a queued fetch "keeps the lock of its output".
discard_partial_fetch throws "also while a fetch runs" (include/rankcast/fetch.hpp).
Trigger: the update of an installed game is queued behind another title, and the launcher uninstalls the game.
Expected: the uninstall is refused, or the game stays uninstalled. CONTROL=1 lets the update start before it
is queued.
"""

import os
from pathlib import Path

from client_library import OK, load_client_library
from harness import NAME, report_result, require_condition, require_success, wait_until
from launcher_support import LauncherFetch, Queue
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

STATEMENT_ARGUMENTS = ["--product=starfall", "--component=game"]

trees = TreeNetwork()
trees.network.publish_content(20_000_000, trees.origins)
files = {"data": generate_bytes(1, 5_000_000)}
trees.publish_tree("1.0", files, arguments=STATEMENT_ARGUMENTS)
trees.publish_tree("1.1", {**files, "patch": generate_bytes(2, 3_000_000)}, "1.0", STATEMENT_ARGUMENTS)
require_success(trees.fetch_tree("1.0", "game"))

is_control = os.environ.get("CONTROL") == "1"
queue = Queue(4e6)
other_title = LauncherFetch(NAME, [trees.router], "other", queue=queue)
update = LauncherFetch(f"{NAME_PREFIX}/1.1", [trees.router], "game", queue=queue, priority=int(is_control))
if is_control:
    require_condition(
        wait_until(lambda: update.get_downloaded_bytes() > 500_000, 10), "the update has not started"
    )
    other_title.set_priority(2)
require_condition(wait_until(update.is_queued, 5), "the update is not queued")
uninstall_status = load_client_library().rankcast_uninstall_component(b"game", b"starfall/game")
other_title.destroy_fetch()
queue.set_rate_limit(0)
update.wait_for_outcome(30)
is_installed = Path("game/data").exists()
report_result(
    uninstall_status != OK or not is_installed,
    (
        f"the uninstall has returned {uninstall_status}; the update has then downloaded "
        f"{update.get_downloaded_bytes() / 1e6:.1f} MB and ended with {update.format_outcome()}"
    ),
)
