"""With a libcurl before 7.87, SIGPIPE kills the launcher when an HTTPS mirror resets one connection.

Promise: docs/library.md: the library needs no signal handler, and returns its errors. The manual names no
minimum version of the system's libcurl.
Trigger: the web server answers the fifth request of examples/launcher/launcher.c with a TCP reset.
Expected: the launcher exits 0, or reports an error that names libcurl. With CONTROL=1, the server resets no
connection.
RANKCAST_LIBCURL_7_81 names the directory with the libcurl.so.4 of conda-forge's `libcurl=7.81`.
"""

import os
import socket
import ssl
import struct
import subprocess
from pathlib import Path

from client_library import compile_program, get_build_directory
from connectors import MirrorServer
from harness import NAME, create_network, hash_file, report_result, run_tool
from launcher_support import export_mirror, remove_proxy_variables
from operations import IS_CONTROL
from platform_support import get_libcurl_environment


class TlsMirrorServer(MirrorServer):
    def get_request(self):
        connection, address = super().get_request()
        return context.wrap_socket(connection, server_side=True), address

    def shutdown_request(self, request):
        request.close()


def reset_fifth_request(handler):
    if IS_CONTROL or len(server.requested_paths) < 5 or reset_paths:
        return False
    reset_paths.append(handler.path)
    handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    handler.close_connection = True
    return True


network = create_network()
libcurl_environment = get_libcurl_environment("RANKCAST_LIBCURL_7_81")
remove_proxy_variables()
origins = network.start_origins(2)
publish = network.publish_content(6_000_000, origins)
export_mirror(network, origins)
run_tool(
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=mirror "
    "-addext subjectAltName=IP:127.0.0.1 -out mirror.crt -keyout mirror.key"
)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("mirror.crt", "mirror.key")
server, reset_paths = TlsMirrorServer(), []
server.intercept_request = reset_fifth_request
program = compile_program(
    "launcher", (get_build_directory().parent / "examples/launcher/launcher.c").read_text()
)
launcher = subprocess.run(
    [program, NAME, "output", "keys/publisher.pub", str(server).replace("http:", "https:")],
    capture_output=True,
    text=True,
    env={
        **os.environ,
        "SSL_CERT_FILE": "mirror.crt",
        **libcurl_environment,
    },
)
is_fetched = launcher.returncode == 0 and hash_file(Path("output")) == publish.sha256
report_result(
    is_fetched or (launcher.returncode > 0 and "libcurl" in launcher.stderr),
    f"the launcher exited {launcher.returncode} after {len(reset_paths)} resets {launcher.stderr.strip()}",
)
