"""With SSL_CERT_FILE, a console still accepts a mirror that only the system's certificate authorities vouch
for.

Promise: docs/mirrors.md, "`SSL_CERT_FILE` replaces the system's certificate authorities".
Trigger: the mirror's certificate is in /etc/ssl/certs, and SSL_CERT_FILE has only another one.
Expected: the mirror gets no request. CONTROL=1 leaves the certificate out of /etc/ssl/certs too.
"""

import os

from harness import report_result
from platform_support import (
    IS_CONTROL,
    BoundMirrorServer,
    MirroredFile,
    create_certificate,
    mount_system_certificates,
)

studio = MirroredFile()
certificate, studio_certificate = (create_certificate(label, "IP:127.0.0.1") for label in ("other", "studio"))
mount_system_certificates((studio_certificate if IS_CONTROL else certificate)[0])
server = BoundMirrorServer("127.0.0.1", 8443, certificate=certificate)
os.environ["SSL_CERT_FILE"] = str(studio_certificate[0])
fetch = studio.fetch_file("https://127.0.0.1:8443", timeout_s=3)
report_result(
    not server.requested_paths,
    f"expected 0 requests, got {len(server.requested_paths)} and {fetch.format_outcome()}",
)
