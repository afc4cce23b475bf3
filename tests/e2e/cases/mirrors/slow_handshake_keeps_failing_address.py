"""A fetch never leaves a mirror's failing address if the TLS handshake with the other one takes over 2 s.

Promise: docs/mirrors.md and docs/fetching.md, Paths: each address of a DNS name is an alternate.
Trigger: the first address answers with status 503. The second works, and its handshake takes 2.5 s, as with
a round trip of 1.25 s or on a busy server.
Expected: exit 0 with a timeout of 40 s. CONTROL=1 lets the first address refuse connections instead.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time.
"""

import os
import time

from harness import report_result
from platform_support import IS_CONTROL, MIRROR_HOST, BoundMirrorServer, MirroredFile, add_host_addresses
from platform_support import create_certificate, send_status

HANDSHAKE_DELAY_S = 2.5


class SlowHandshakeServer(BoundMirrorServer):
    def finish_request(self, request, client_address):
        time.sleep(HANDSHAKE_DELAY_S)
        super().finish_request(request, client_address)


studio = MirroredFile()
first_address, second_address = add_host_addresses(MIRROR_HOST)
certificate = create_certificate("mirror", f"DNS:{MIRROR_HOST}")
os.environ["SSL_CERT_FILE"] = str(certificate[0])
if not IS_CONTROL:
    BoundMirrorServer(first_address, 8443, certificate=certificate).intercept_request = send_status(503)
working_server = SlowHandshakeServer(second_address, 8443, certificate=certificate)
fetch = studio.fetch_file(f"https://{MIRROR_HOST}:8443", timeout_s=40)
report_result(
    studio.is_installed(),
    f"the working address had {len(working_server.requested_paths)} requests; "
    f"expected exit 0, got {fetch.format_outcome()}",
)
