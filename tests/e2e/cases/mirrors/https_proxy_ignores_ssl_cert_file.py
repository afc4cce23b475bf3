"""SSL_CERT_FILE does not apply to the certificate of an `https://` proxy, so no mirror is reachable through
it.

Promise: docs/mirrors.md, "`SSL_CERT_FILE` replaces the system's certificate authorities"; docs/proxies.md,
Limits, a mirror can use such a proxy.
Trigger: only SSL_CERT_FILE has the certificate of the proxy and of the mirror.
Expected: exit 0. CONTROL=1 also puts it in /etc/ssl/certs.
"""

import os

from harness import report_result
from platform_support import (
    IS_CONTROL, BoundMirrorServer, MirroredFile, create_certificate, mount_system_certificates, start_proxy)

studio = MirroredFile()
certificate, other_certificate = (create_certificate(label, "IP:127.0.0.1") for label in ("company", "other"))
mount_system_certificates((certificate if IS_CONTROL else other_certificate)[0])
BoundMirrorServer("127.0.0.1", 8443, certificate=certificate)
start_proxy("127.0.0.1", 3129, certificate=certificate)
os.environ.update(SSL_CERT_FILE=str(certificate[0]), https_proxy="https://127.0.0.1:3129")
fetch = studio.fetch_file("https://127.0.0.1:8443", timeout_s=4)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
