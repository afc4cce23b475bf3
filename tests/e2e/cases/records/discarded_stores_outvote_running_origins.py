"""Detects this fault: two failed attempts to replace one origin stop all nodes from serving any name,
although every origin trusts the key.

Expected: the name is listed and fetchable. With CONTROL=1, all three attempts have the right file.
"""

import shutil
import time

from harness import NAME, create_network, report_result, require_condition, require_success
from origin_support import IS_CONTROL, start_mesh, wait_until_current

network = create_network()
network.generate_keys("wrong-keys")
origins = network.add_origins(3)
start_mesh(origins)
router = network.start_router("router", origins)
publish = network.publish_content(5_000_000, origins)
for key_directory in ["keys"] * 3 if IS_CONTROL else ["wrong-keys", "wrong-keys", "keys"]:
    origins[2].kill_process()
    shutil.rmtree(origins[2].store)
    origins[2].settings["trust"] = [f"{key_directory}/publisher.pub"]
    origins[2].start_process()
    require_condition(wait_until_current(origins), "the replacement did not become current")
    time.sleep(2)
time.sleep(5)
listed_count = len(require_success(network.run_command("list", [router])).result["publications"])
fetch = network.fetch_name(NAME, [router])
report_result(
    listed_count == 1 and fetch.sha256 == publish.sha256,
    f"expected 1 listed name and fetch exit 0, got {listed_count} and {fetch.format_outcome()}",
)
