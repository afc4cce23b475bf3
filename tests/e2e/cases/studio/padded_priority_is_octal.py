"""Promise: docs/components.md. The component with the highest `--priority` supplies a file.

Trigger: a studio writes its load order with a leading zero: `--priority 010` for one pack, and 9 for another.

Expected: the first pack supplies the common file, or its publish exits 2. With CONTROL=1, it has `--priority
10`.
"""

from harness import PUBLISHER_ARGUMENTS, report_result, require_success
from operations import IS_CONTROL
from studio_guides import OUTPUT, Fleet
from trees import create_tree

fleet = Fleet()
publish = fleet.run_program(
    "publish",
    create_tree("high", {"textures.pak": b"high"}),
    "/game/high",
    "--quiet",
    "--product=starfall",
    "--component=high",
    "--priority",
    "10" if IS_CONTROL else "010",
    *(f"--origin={origin}" for origin in fleet.origins),
    *PUBLISHER_ARGUMENTS,
)
if publish.exit_code == 2:
    report_result(True, "the publish has refused the number")
require_success(publish)
fleet.publish_files(
    "/game/low", {"textures.pak": b"low"}, "--product=starfall", "--component=low", "--priority=9"
)
for name in ("/game/high", "/game/low"):
    fleet.require_fetch(name)
supplier = (OUTPUT / "textures.pak").read_text()
report_result(
    supplier == "high",
    f"expected priority 10 and the file of high, got {publish.result['priority']} and {supplier}",
)
