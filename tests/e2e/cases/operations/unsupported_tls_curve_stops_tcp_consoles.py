"""Detects this fault: `--check` and a reload accept a TLS certificate with which no console can connect
over TCP.

Expected: the reload is refused or works, so a console without UDP still fetches. The case needs nftables.
CONTROL=1 uses P-384.
"""

import subprocess
import time
from pathlib import Path

from harness import NAME, create_network, report_result, run_tool
from operations import IS_CONTROL, reload_daemon, wait_until_ready

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"admin": "127.0.0.1:9000"})
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input=(
        "table inet firewall { chain input { type filter hook input priority 0; "
        f"udp dport {router.port} udp sport > 8000 drop; }}; }}\n"
    ),
)
curve = "P-384" if IS_CONTROL else "brainpoolP256r1"
run_tool(f"openssl genpkey -algorithm ec -pkeyopt ec_paramgen_curve:{curve} -out key.pem")
run_tool("openssl req -x509 -key key.pem -subj /CN=edge -out certificate.pem")
Path("tls.pem").write_text(Path("certificate.pem").read_text() + Path("key.pem").read_text())
reload_daemon(router, tls_certificate="tls.pem")
check = subprocess.run(
    [network.binary, "router", "--config", router.config_path, "--check"], capture_output=True
)
time.sleep(1)
fetch = network.fetch_name(NAME, [router], timeout_s=4)
report_result(fetch.exit_code == 0, f"--check: exit {check.returncode}; fetch: {fetch.format_outcome()}")
