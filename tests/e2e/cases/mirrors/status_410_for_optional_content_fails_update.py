"""An update exits 3 if its mirror answers 410 for the objects that the withdrawal of a base has deleted.

Promise: docs/mirrors.md, any web server or CDN can be a mirror; BRIEF, a fetch with a live path finishes.
Trigger: the output is a copy of 1.0, which is unpublished. The server sends 410 for each missing file.
Expected: exit 0, because the mirror has all of 3.0. CONTROL=1 sends 404.
"""

import shutil
from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

studio = MirroredNetwork()
data = generate_bytes(1)
for number in (1, 2, 3):
    source = write_tree(f"source-{number}", {"data": flip_scattered_bits(data, 4 * number)})
    base_arguments = ["--base", f"/game/{number - 1}.0"] if number > 1 else []
    studio.require_command(
        "publish", source, f"/game/{number}.0", *base_arguments, "--product", "game", "--component", "base"
    )
studio.require_command("unpublish", "/game/1.0")
require_success(studio.run_mirror())
shutil.copytree("source-1", "output")
server = MirrorServer()


def refuse_missing_file(handler):
    if IS_CONTROL or Path("mirror", handler.path.lstrip("/")).is_file():
        return False
    handler.send_body(410)
    return True


server.intercept_request = refuse_missing_file
fetch = studio.run_fetch("/game/3.0", [server], "output", timeout_s=8)
report_result(
    Path("output/data").read_bytes() == (source / "data").read_bytes(),
    f"expected exit 0, got {fetch.format_outcome()}",
)
