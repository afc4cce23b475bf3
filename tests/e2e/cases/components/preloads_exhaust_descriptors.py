"""Every fetch opens all files of all preloads, so 32 preloaded components exhaust the usual 1,024
descriptors.

Promises: docs/components.md ("Each component has its own preload ... preload all components, and then fetch
each") and docs/releases.md ("An output has one preload for each component").
Trigger: each of 34 components is derived from a chain of 34 versions, so its preload has 33 files. The
commands have the limit of 1,024 descriptors that a launcher has by default.
Expected: every preload and every installation exits 0.

With CONTROL=1, the chain has 2 versions.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_fetch, measure_publish
from sizes import publish_chain, start_origins_in_memory
from trees import create_tree

COMPONENT_COUNT = 34
LIMIT_PREFIX = ["prlimit", "--nofile=1024"]


def fetch_components(*arguments):
    """Returns the commands that have failed."""
    commands = [
        measure_fetch(network, origins[0], f"/game/pack{index}", output, *arguments, prefix=LIMIT_PREFIX)
        for index in range(COMPONENT_COUNT)
    ]
    return [command for command in commands if command.exit_code != 0]


network = create_network()
origins = start_origins_in_memory(network, 2)
output = create_memory_directory("disk", 2 << 30) / "game"
base_name = publish_chain(network, origins, "source", 2 if IS_CONTROL else 34)
for index in range(COMPONENT_COUNT):
    create_tree("source", {"pack": b"%d" % index})
    require_success(
        measure_publish(
            network,
            origins,
            "source",
            f"/game/pack{index}",
            f"--base={base_name}",
            "--compression-level=1",
            component=f"pack{index}",
        )
    )
failed_preloads = fetch_components("--preload")
failed_installations = fetch_components()
failures = failed_installations + failed_preloads
report_result(
    not failures,
    f"of {COMPONENT_COUNT} components, {len(failed_preloads)} preloads and "
    f"{len(failed_installations)} installations failed"
    + (f", one with {failures[0].format_outcome()}" if failures else ""),
)
