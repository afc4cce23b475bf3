"""Detects this fault: after `tls-certificate` is removed and the router reloads, it still presents that
certificate, and logs no warning.

Expected: the router presents its self-signed certificate, or logs that the change needs a restart. With
CONTROL=1, the router restarts instead.
"""

import ssl
import time
from pathlib import Path

from harness import create_network, report_result, require_condition, run_tool
from operations import IS_CONTROL, reload_daemon, restart_daemon


def presents_configured_certificate():
    presented = ssl.get_server_certificate(("127.0.0.1", router.port), timeout=5)
    return ssl.PEM_cert_to_DER_cert(presented) == ssl.PEM_cert_to_DER_cert(certificate_text)


network = create_network()
run_tool("openssl genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-256 -out key.pem")
certificate_text = run_tool("openssl req -x509 -key key.pem -subj /CN=edge.test")
Path("tls.pem").write_text(certificate_text + Path("key.pem").read_text())
router = network.start_router("edge", [], {"admin": "127.0.0.1:9000", "tls-certificate": "tls.pem"})
require_condition(presents_configured_certificate(), "the router does not present tls.pem")
del router.settings["tls-certificate"]
(restart_daemon if IS_CONTROL else reload_daemon)(router)
time.sleep(1)
is_presented = presents_configured_certificate()
has_warning = "tls-certificate takes effect after a restart" in router.log_path.read_text()
report_result(not is_presented or has_warning,
              f"the removed certificate is presented: {is_presented}; the log has a warning: {has_warning}")
