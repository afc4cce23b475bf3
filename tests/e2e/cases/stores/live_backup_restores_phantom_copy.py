"""Detects this fault: a store that is restored from a `tar` backup of the running origin claims a content
whose files it lacks.

Expected: once the restored origin is ready, it holds the content, and the name stays fetchable after the
replacement. With CONTROL=1, the publish starts after tar has ended.
"""

import shutil
import subprocess
from pathlib import Path

from harness import create_network, hash_file, report_result, require_success, wait_until
from operations import (
    IS_CONTROL,
    get_admin_response,
    get_status,
    is_ready,
    run_fetch,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)

OLD_NAME, NEW_NAME = "/cilverne/starfall/1.9", "/cilverne/starfall/2.0"

network = create_network()
origins = restored, replaced = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
require_success(
    run_studio_command(network.binary, origins, "publish", network.create_source(20_000_000), OLD_NAME)
)
source = network.create_source(5_000_000)

# The pipe is a slow backup medium: tar blocks inside the first content file until the archive is read
# further.
tar = subprocess.Popen(
    ["tar", "--create", "--sort=name", "--directory", restored.directory, "store"], stdout=subprocess.PIPE
)
archive = tar.stdout.read(None if IS_CONTROL else 1_000_000)
require_success(run_studio_command(network.binary, origins, "publish", source, NEW_NAME))
archive += tar.stdout.read()
print(f"tar exited {tar.wait()}")

stop_daemon(restored)
shutil.rmtree(restored.store)
subprocess.run(["tar", "--extract", "--directory", restored.directory], input=archive, check=True)
restored.start_process()
wait_until_ready(restored)
wait_until(lambda: len(list(restored.store.glob("content/*.data"))) == 2, timeout_s=5)
store_status = get_status(restored)["store"]
figure = (
    f"the restored origin had /readyz {get_admin_response(restored, '/readyz')[0]}, publication_count"
    f" {store_status['publication_count']} and {len(list(restored.store.glob('content/*.data')))} content"
    " files"
)

stop_daemon(replaced)
shutil.rmtree(replaced.store)
replaced.start_process()
wait_until(lambda: is_ready(replaced), timeout_s=10)
fetch = run_fetch(network.binary, [router], NEW_NAME, "output")
report_result(
    fetch.exit_code == 0 and hash_file(Path("output")) == hash_file(source),
    f"{figure}; expected exit 0 for {NEW_NAME} after the replacement, got {fetch.format_outcome()}",
)
