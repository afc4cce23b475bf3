"""Detects this fault: a console whose network passes nothing but an HTTP proxy cannot fetch, although
`https_proxy` names that proxy.

Expected: exit 0 and the published bytes. CONTROL=1 omits the firewall.
"""

import socket
import threading
from contextlib import suppress

from crowd import IS_CONTROL, load_firewall_rules
from harness import NAME, ClientNamespace, create_network, report_result, run_tool

SERVER_ADDRESS, PROXY_PORT = "192.0.2.1", 3128


def copy_stream(source, destination):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def serve_tunnel(client):
    request = b""
    while not request.endswith(b"\r\n\r\n") and (byte := client.recv(1)):
        request += byte
    if not request.startswith(f"CONNECT {SERVER_ADDRESS}:{router.port} ".encode()):
        client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
        return
    server = socket.create_connection((SERVER_ADDRESS, router.port))
    client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    threading.Thread(target=copy_stream, args=(server, client), daemon=True).start()
    copy_stream(client, server)


def run_proxy(listener):
    while True:
        threading.Thread(target=serve_tunnel, args=(listener.accept()[0],), daemon=True).start()


network = create_network()
console = ClientNamespace()
run_tool("ip link add server0 type veth peer name client0")
console.configure_interfaces()
origins = network.start_origins(2)
publish = network.publish_content(20_000_000, origins)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}", "admin": "127.0.0.1:9363"})
proxy_listener = socket.create_server((SERVER_ADDRESS, PROXY_PORT))
threading.Thread(target=run_proxy, args=(proxy_listener,), daemon=True).start()
if not IS_CONTROL:
    load_firewall_rules(f"iifname server0 tcp dport {PROXY_PORT} accept\niifname server0 drop")
environment = {"https_proxy": f"http://{SERVER_ADDRESS}:{PROXY_PORT}", "no_proxy": "", "NO_PROXY": ""}
fetch = network.fetch_name(NAME, [f"{SERVER_ADDRESS}:{router.port}"], timeout_s=60, prefix=console.prefix,
                           environment=environment)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
