"""After a rotation of the network key, a console with only the old public key cannot use the mirror.

Promise: "Rotating the network key" (docs/identities.md): "A client that has only the old public key still
fetches". docs/mirrors.md: the mirror supplies a fetch while the routers do not respond.
Trigger: the rotation is complete, and the studio publishes a patch and runs `mirror`. The console's router is
down.
Expected: the console fetches the patch from the mirror. With CONTROL=1, it has both keys.
"""

from connectors import UNUSED_ADDRESS, MirroredNetwork, MirrorServer
from harness import NAME, report_result, require_success
from key_rotation import rotate_network_key
from operations import IS_CONTROL

studio = MirroredNetwork()
rotate_network_key(studio)
studio.require_command("publish", studio.network.create_source(500_000), NAME)
require_success(studio.run_mirror(key_directories=["both"]))
key_directories = ["both" if IS_CONTROL else "keys"]
require_success(studio.run_fetch(NAME, [studio.router], "from-router", key_directories=key_directories))
fetch = studio.run_fetch(NAME, [UNUSED_ADDRESS, MirrorServer()], "output", key_directories=key_directories)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
