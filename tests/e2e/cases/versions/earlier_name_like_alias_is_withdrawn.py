"""Detects this fault: an unrelated `unpublish` deletes a file that release 968c958 has published under a name
with the form of an alias.

Expected: the file stays fetchable. With CONTROL=1, its last component is not a number.
"""

import time

from harness import report_result, require_success
from operations import get_release_binary, run_studio_command, wait_until_ready
from studio import IS_CONTROL, Studio, get_name

studio = Studio(2)
wait_until_ready(*studio.origins, studio.router)
source = studio.network.create_source(100_000)
name = get_name(f".rankcast/{'ab' * 32}/{'notes' if IS_CONTROL else 1}")
released_binary = get_release_binary("RANKCAST_968C958")
require_success(run_studio_command(released_binary, studio.origins, "publish", source, name))
studio.require_command("publish", source, "/other")
studio.require_command("unpublish", "/other")
time.sleep(0.5)
fetch = studio.fetch_name(name, "output")
report_result(fetch.exit_code == 0, f"fetch: {fetch.format_outcome()}")
