#!/usr/bin/env python3
"""`publish --embargo` cannot start a new network on 3 of 4 empty origins, although a plain `publish` can.

Three of four new origins with --origin-count 4 are up. The first command is a `publish --embargo`.
Expected: exit 0 ("A publish also starts a new network on 3 of 4", docs/name-history.md).
CONTROL=1 omits --embargo.
"""

from harness import PUBLISHER_ARGUMENTS, create_network, report_result
from studio import IS_CONTROL, generate_bytes, get_name, write_tree

network = create_network()
origins = network.add_origins(4)
for origin in origins[:3]:
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()

source = write_tree("source", {"game": generate_bytes(1)})
embargo_arguments = [] if IS_CONTROL else ["--embargo"]
publish = network.run_command("publish", origins[:3],
                              [source, get_name("1.0"), "--quiet", *embargo_arguments, *PUBLISHER_ARGUMENTS])
report_result(publish.exit_code == 0, f"the first publish ended with {publish.format_outcome()[:200]}")
