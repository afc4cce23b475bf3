"""Detects this fault: every new installation downloads a file that was shipped by mistake, although it is
deleted and all versions with it are unpublished.

Expected: neither the origins nor a download of 1.2 hold the credential. With CONTROL=1, 1.1 leaves the
file unchanged.
"""

from pathlib import Path

from harness import report_result, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(origin_count=2)
credential = generate_bytes(9, 2000)
files = {"game.pak": generate_bytes(1, 3_000_000)}
studio.publish_tree("1.0", files | {"server.cfg": credential + b"1"})
studio.publish_tree(
    "1.1",
    files | {"patch": b"1", "server.cfg": credential + (b"1" if IS_CONTROL else b"2")},
    "--base",
    get_name("1.0"),
)
studio.publish_tree("1.2", files | {"patch": b"2"}, "--base", get_name("1.1"))
studio.require_command("unpublish", get_name("1.0"))
studio.require_command("unpublish", get_name("1.1"))

require_success(studio.fetch_name(get_name("1.2"), "console", "--preload"))
is_downloaded = any(credential in path.read_bytes() for path in Path("console.rankcast/preload").iterdir())
holder_count = sum(
    any(credential in path.read_bytes() for path in (origin.store / "content").glob("*.data"))
    for origin in studio.origins
)
report_result(
    not is_downloaded and holder_count == 0,
    (
        f"{holder_count} origins hold the deleted credential, and a download of 1.2"
        f" {'has' if is_downloaded else 'lacks'} it"
    ),
)
