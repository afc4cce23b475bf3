"""After a rotation of the network key, `mirror` exits 0 and leaves the signatures of the old identity.

Promise: docs/mirrors.md and "Rotating the network key" (docs/identities.md): a run exports each name for the
consoles of its identity's network, and nodes take the new key "in any order".
Trigger: the rotation is complete. `mirror` runs with the new identity, and with the trust file for both keys
that the manual prescribes for clients. A new launcher has only the new key.
Expected: that launcher fetches from the mirror. With CONTROL=1, `mirror` trusts only the new key.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import NAME, report_result, require_success
from key_rotation import rotate_network_key
from operations import IS_CONTROL

studio = MirroredNetwork()
studio.require_command("publish", studio.network.create_source(500_000), NAME)
require_success(studio.run_mirror())
rotate_network_key(studio)
mirror = require_success(studio.run_mirror(key_directories=["new" if IS_CONTROL else "both"]))
fetch = studio.run_fetch(NAME, [MirrorServer()], "output", key_directories=["new"], timeout_s=3)
report_result(
    fetch.exit_code == 0,
    f"mirror wrote {mirror.result['written_records']} records; the fetch ended with {fetch.format_outcome()}",
)
