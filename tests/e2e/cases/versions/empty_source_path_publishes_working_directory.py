"""Detects this fault: `publish "" NAME --base BASE` publishes the working directory, including the secret
keys in it, and exits 0.

Expected: exit 2 or 6, and the name stays unpublished. CONTROL=1 passes a path that does not exist instead
of the empty one.
"""

import os
import shutil
from pathlib import Path

from harness import create_network, report_result, require_success
from trees import create_tree, fetch_tree, publish_tree

source_path = "missing" if os.environ.get("CONTROL") == "1" else ""
network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)

create_tree("studio/build", {"game.bin": b"version 1"})
shutil.copytree("keys", "studio/keys")
os.chdir("studio")
require_success(publish_tree(network, origins, "build", "/cilverne/starfall/1.9"))
publish = publish_tree(
    network, origins, source_path, "/cilverne/starfall/2.0", "--base", "/cilverne/starfall/1.9"
)
print("publish:", publish.format_outcome())
os.chdir("..")

fetch = fetch_tree(network, [router], "/cilverne/starfall/2.0", "console")
fetched_paths = sorted(str(path) for path in Path("console").rglob("*") if path.is_file())
report_result(
    publish.exit_code in (2, 6) and not fetched_paths,
    (
        f"expected exit 2 or 6, got exit {publish.exit_code}; an anonymous fetch exits {fetch.exit_code} "
        f"and gets {fetched_paths}"
    ),
)
