"""A router that lacks the restriction sends a console without a token the record of a restricted channel.

Promise: docs/entitlements.md, a client without a token cannot resolve a restricted name, and a node that
lacks the restriction serves nothing of the prefix (the threat model lists this as a limit).
Trigger: the console fetches the channel through such a router. A UDP relay records what it receives.
Expected: no datagram has the target's name or SHA-256. CONTROL=1 uses a router that has the restriction.
"""

from connectors import MirroredNetwork
from harness import hash_file, report_result, require_condition, start_relay
from operations import wait_until_ready
from studio import IS_CONTROL

TARGET_NAME = "/paid/unannounced-sequel-1.0"

studio = MirroredNetwork({"paid": "/paid"})
source = studio.network.create_source(100_000)
studio.require_command("publish", source, TARGET_NAME, key_directory="paid")
studio.require_command("channel", "set", "/paid/stable", TARGET_NAME, key_directory="paid")
studio.require_command("publish", studio.network.create_source(1000), "/public/1.0")
router = studio.router if IS_CONTROL else studio.network.start_router("uninformed", studio.origins)
wait_until_ready(router)
datagrams = []


def record_datagram(payload, is_downlink):
    if is_downlink:
        datagrams.append(payload)
    return payload


fetch = studio.run_fetch("/paid/stable", [start_relay(router, record_datagram)], "output", timeout_s=4)
require_condition(datagrams and fetch.exit_code != 0, f"expected a refusal, got {fetch.format_outcome()}")
secrets = {"name": TARGET_NAME.encode(), "SHA-256": bytes.fromhex(hash_file(source))}
revealed_fields = [
    field for field, value in secrets.items() if any(value in datagram for datagram in datagrams)
]
report_result(
    not revealed_fields, f"exit {fetch.exit_code}; fields of the target in the replies: {revealed_fields}"
)
