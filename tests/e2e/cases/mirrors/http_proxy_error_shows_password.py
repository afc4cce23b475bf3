"""The problem of an `http://` mirror shows a part of the proxy's password, if another proxy variable is
usable.

Promise: docs/proxies.md, a path's problem never names the proxy's password.
Trigger: the password in `http_proxy` has an unencoded '@' and '/', while `https_proxy` has its encoded form.
Expected: the output has no part of the password. CONTROL=1 omits `https_proxy`.
"""

from connectors import UNUSED_ADDRESS
from harness import create_network, report_result, require_condition
from studio import IS_CONTROL

PASSWORD_PART = "hunter2"

network = create_network()
environment = {
    "http_proxy": f"http://player:a@{PASSWORD_PART}/b@127.0.0.1:3128",
    "no_proxy": "",
    "NO_PROXY": "",
}
if not IS_CONTROL:
    environment["https_proxy"] = f"http://player:a%40{PASSWORD_PART}%2Fb@127.0.0.1:3128"
fetch = network.fetch_name("/game/1.0", [f"http://{UNUSED_ADDRESS}"], timeout_s=3, environment=environment)
require_condition(fetch.exit_code != 0, "the fetch has succeeded without a mirror")
report_result(PASSWORD_PART not in fetch.stderr, f"expected no password, got {fetch.format_outcome()}")
