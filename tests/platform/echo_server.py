#!/usr/bin/python3
"""The peer of platform_test: echoes UDP and TLS on one port of HOST, and prints HOST:PORT.

Usage: echo_server.py HOST
"""
import socket
import ssl
import subprocess
import sys
import tempfile
import threading


def make_tls_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=echo",
                        "-keyout", "key", "-out", "certificate"],
                       cwd=directory, check=True, capture_output=True)
        context.load_cert_chain(f"{directory}/certificate", f"{directory}/key")
    return context


def bind_port(host: str) -> tuple[socket.socket, socket.socket]:
    """Returns a TCP and a UDP socket with the same port."""
    while True:
        tcp_socket, udp_socket = socket.socket(), socket.socket(type=socket.SOCK_DGRAM)
        tcp_socket.bind((host, 0))
        try:
            udp_socket.bind(tcp_socket.getsockname())
            return tcp_socket, udp_socket
        except OSError:
            continue


def echo_datagrams(udp_socket: socket.socket, closed_port: int) -> None:
    while True:
        datagram, source = udp_socket.recvfrom(2048)
        udp_socket.sendto(closed_port.to_bytes(2, "big") if datagram == b"closed port" else datagram, source)


def echo_stream(context: ssl.SSLContext, connection: socket.socket) -> None:
    with context.wrap_socket(connection, server_side=True) as stream:
        while data := stream.recv(65536):
            stream.sendall(data)
            if data.endswith(b"close"):
                return


def main() -> None:
    context = make_tls_context()
    listener, udp_socket = bind_port(sys.argv[1])
    listener.listen()
    # These keep a port from other programs, and accept nothing from the test.
    refusing_tcp_socket, refusing_udp_socket = bind_port(sys.argv[1])
    refusing_udp_socket.connect(refusing_udp_socket.getsockname())
    closed_port = refusing_tcp_socket.getsockname()[1]
    threading.Thread(target=echo_datagrams, args=(udp_socket, closed_port), daemon=True).start()
    print("%s:%d" % listener.getsockname(), flush=True)
    while True:
        threading.Thread(target=echo_stream, args=(context, listener.accept()[0]), daemon=True).start()


if __name__ == "__main__":
    main()
