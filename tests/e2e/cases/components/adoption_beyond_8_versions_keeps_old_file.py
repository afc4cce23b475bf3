"""The search for another downloader's version accepts a wrong one that is over 8 versions back, so old files
stay.

Promise: docs/components.md, Copies and other downloaders (a fetch compares the files with up to 17 earlier
versions, and "replaces the first one whose hashes all match").
Trigger: each version has the same program and one bundle with a name of its own. A directory without records
has the files of the version that is 12 back.
Expected: after the fetch, it has only the new bundle.

With CONTROL=1, that version is 5 back.
"""

from pathlib import Path

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, measure_fetch, measure_publish, start_origins_in_memory
from trees import create_tree

LAST_VERSION = 5 if IS_CONTROL else 12

network = create_network()
origins = start_origins_in_memory(network, 2)
program = network.rng.randbytes(100_000)
for version in range(LAST_VERSION + 1):
    files = {"game": program, f"bundle-{version}": network.rng.randbytes(100_000)}
    require_success(
        measure_publish(
            network,
            origins,
            create_tree(f"build{version}", files),
            f"/game/{version}",
            *([f"--base=/game/{version - 1}"] if version else []),
        )
    )
fetch = require_success(measure_fetch(network, origins[0], f"/game/{LAST_VERSION}", "build0"))
bundles = sorted(path.name for path in Path("build0").glob("bundle-*"))
report_result(
    bundles == [f"bundle-{LAST_VERSION}"], f"the directory has {bundles} after {fetch.format_outcome()}"
)
