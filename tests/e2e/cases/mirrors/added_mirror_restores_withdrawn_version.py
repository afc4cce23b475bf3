"""A stale mirror returns a console to a withdrawn version if the launcher supplies its paths with add_path.

A fetch decides at its construction whether it saves the record of a plain name, from Options::paths alone.

Promise (docs/mirrors.md): a mirror cannot "return a console to an earlier version", because "a fetch with a
mirror saves the record of any name". Options::paths "can be empty if Fetch::add_path() follows".
Trigger: each fetch gets a router and a mirror through add_path. The studio withdraws a build and publishes a
correction under its name, which the console installs. The router then fails, and the mirror still has the
withdrawn build.
Expected: the next fetch keeps the correction. CONTROL=1 passes the same paths in the options.
"""

import os
from pathlib import Path

from client_library import OK
from harness import NAME, create_network, hash_file, report_result, require_condition, require_success
from launcher_support import LauncherFetch, export_mirror, remove_proxy_variables, start_mirror_server

IS_CONTROL = os.environ.get("CONTROL") == "1"

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
withdrawn_build = network.publish_content(1_000_000, origins)
export_mirror(network, origins)
paths = [router, start_mirror_server(network)]
require_success(network.unpublish_name(NAME, origins))
correction = network.publish_content(1_000_000, origins)


def fetch_name():
    with LauncherFetch(NAME, paths if IS_CONTROL else [], "patch") as fetch:
        for path in [] if IS_CONTROL else paths:
            fetch.add_path(path)
        fetch.wait_for_outcome()
        return fetch


fetch = fetch_name()
require_condition(fetch.status == OK and hash_file(Path("patch")) == correction.sha256,
                  f"the correction is not installed: {fetch.format_outcome()}")
router.kill_process()
fetch = fetch_name()
is_kept = hash_file(Path("patch")) == correction.sha256
report_result(is_kept, f"the fetch has ended with {fetch.format_outcome()}, and the output is "
              f"{'the correction' if is_kept else 'the withdrawn build'}")
