"""The token of one title decrypts another title of its restricted prefix on a mirror.

Promise: docs/entitlements.md: "One restricted prefix serves any number of titles", and an entitled player
cannot "fetch outside the token's prefix".
Trigger: a console has a token for /paid/demo, and knows the manifests of two other titles. One of them is the
base of the demo. The case applies the formulas of docs/mirrors.md to the token and the mirror's files.
Expected: they yield the demo and the file that it shares with its base, and nothing else. With CONTROL=1,
only the demo is checked. Needs python3-cryptography.
"""

import os
from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success
from mirror_decryption import TokenKeys, read_content_hashes
from operations import IS_CONTROL

DEMO_NAME, BASE_NAME, OTHER_NAME = "/paid/demo/1.0", "/paid/game/1.0", "/paid/other/1.0"
FILE_NAMES = {BASE_NAME: ["a-shared", "b-campaign"], OTHER_NAME: ["other"], DEMO_NAME: ["a-shared", "demo"]}

studio = MirroredNetwork({"paid": "/paid"})
files = {file_name: os.urandom(2_000_000) for file_names in FILE_NAMES.values() for file_name in file_names}
for name, file_names in FILE_NAMES.items():
    source = Path(name.split("/")[2])
    source.mkdir()
    for file_name in file_names:
        (source / file_name).write_bytes(files[file_name])
    studio.require_command(
        "publish", source, name, "--product", source, "--component", "base",
        *(["--base", BASE_NAME] if name == DEMO_NAME else []), key_directory="paid",
    )
require_success(studio.run_mirror("--issuer-key=paid/issuer.key"))
token_arguments, server = studio.issue_token("paid", "/paid/demo"), MirrorServer()
require_success(studio.run_fetch(DEMO_NAME, [server], "installed", *token_arguments))
for path in (studio.router, server):
    fetch = studio.run_fetch(OTHER_NAME, [path], "refused", *token_arguments)
    require_condition(fetch.exit_code == 8, f"expected exit 8 via {path}, got {fetch.format_outcome()}")

studio.issue_token("paid", "/paid", label="owner")
owner_keys, demo_keys = TokenKeys("/paid", "owner"), TokenKeys("/paid/demo")
content_hashes = [read_content_hashes(owner_keys.read_record(name), name) for name in FILE_NAMES]


def list_readable_files(keys):
    plaintext = b"".join(b"".join(keys.read_generations(*hashes)) for hashes in content_hashes)
    return sorted(file_name for file_name, data in files.items() if data[1_000_000:][:64] in plaintext)


require_condition(list_readable_files(owner_keys) == sorted(files), "the formulas do not fit the mirror")
require_condition(demo_keys.read_record(DEMO_NAME)[10] == 0, "the record has a content_secret")
readable_files = list_readable_files(demo_keys)
expected_files = FILE_NAMES[DEMO_NAME]
report_result(
    set(expected_files) <= set(readable_files) if IS_CONTROL else readable_files == expected_files,
    f"the token for /paid/demo decrypts {readable_files}",
)
