"""During the key rotation of a restricted prefix, `publish --key NEW --trust OLD` does not trust its own key.

Promise: docs/deployment.md, Rotating keys, a name is signed again by a `publish` of the same files with
`--trust old.pub`; docs/updates.md, a publish can be repeated.
Trigger: the script that signs the names again runs a second time, as after an interruption.
Expected: exit 0, and no claim of "different content". CONTROL=1 rotates the key of a public prefix.
"""

from connectors import MirroredNetwork
from harness import report_result
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

prefix = None if IS_CONTROL else "/paid"
studio = MirroredNetwork({"old": prefix, "new": prefix})
data = generate_bytes(1, 1_000_000)
studio.require_command("publish", write_tree("first", {"data": data}), "/paid/1.0", key_directory="old")
source = write_tree("second", {"data": flip_scattered_bits(data, 5)})
studio.require_command("publish", source, "/paid/1.1", "--base", "/paid/1.0", key_directory="old")
arguments = ["publish", source, "/paid/1.1", "--trust", "old/publisher.pub"]
studio.require_command(*arguments, key_directory="new")
repetition = studio.run_command(*arguments, key_directory="new")
report_result(repetition.exit_code == 0, f"expected exit 0, got {repetition.format_outcome()[:260]}")
