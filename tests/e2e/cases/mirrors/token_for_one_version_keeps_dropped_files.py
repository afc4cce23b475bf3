"""With a token for only the fetched version, an update keeps the dropped files of its base for good.

Promise (docs/components.md): without a record, a fetch compares the files with the earlier versions along
--base, and replaces the first one that matches; (docs/entitlements.md) a token can cover any part of a
restricted prefix.
Trigger: another downloader has installed 1.0, and the token covers only 2.0. The router refuses the index
of 1.0.
Expected: the dropped file is gone after this fetch and one with a token for both. CONTROL=1 starts with
that token.
"""

import shutil

from connectors import MirroredNetwork
from harness import report_result, require_success
from operations import read_tree
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

studio = MirroredNetwork({"paid": "/paid"})
data = generate_bytes(1)
studio.require_command("publish", write_tree("first", {"data": data, "dropped": generate_bytes(2)}),
                       "/paid/game/1.0", key_directory="paid")
source = write_tree("second", {"data": flip_scattered_bits(data, 5)})
studio.require_command("publish", source, "/paid/game/2.0", "--base", "/paid/game/1.0", key_directory="paid")
shutil.copytree("first", "output")


def fetch_with_token(name_prefix):
    token_arguments = studio.issue_token("paid", name_prefix)
    return studio.run_fetch("/paid/game/2.0", [studio.router], "output", *token_arguments, timeout_s=60)


fetch = fetch_with_token("/paid/game" if IS_CONTROL else "/paid/game/2.0")
require_success(fetch_with_token("/paid/game"))
report_result(
    read_tree("output") == read_tree(source),
    f"expected only the files of 2.0, got {sorted(read_tree('output'))} after {fetch.format_outcome()[:200]}",
)
