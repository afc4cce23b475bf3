"""With libcurl 8.10, a mirror's `source=IP` has no effect, so its traffic takes the default link, outside
that link's budget.

That release ignores CURLOPT_INTERFACE with the prefix `host!`. RANKCAST_LIBCURL_8_10 names the directory with
it, such as that of conda-forge's `libcurl=8.10.1`.

Promise: docs/mirrors.md and docs/fetching.md, Paths, "Use only this local address".
Expected: no request from another address. CONTROL=1 uses the system's libcurl.
"""

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile, get_libcurl_environment

SOURCE_ADDRESS = "127.0.0.9"

studio = MirroredFile()
server, client_addresses = MirrorServer(), set()
server.intercept_request = lambda handler: client_addresses.add(handler.client_address[0])
fetch = studio.network.fetch_name(
    VERSION_NAME,
    [f"{server},source={SOURCE_ADDRESS}"],
    OUTPUT,
    environment={} if IS_CONTROL else get_libcurl_environment("RANKCAST_LIBCURL_8_10"),
)
report_result(
    client_addresses == {SOURCE_ADDRESS},
    (
        f"expected requests from {SOURCE_ADDRESS}, got them from {sorted(client_addresses)} and"
        f" {fetch.format_outcome()}"
    ),
)
