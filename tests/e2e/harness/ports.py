"""Listen addresses for daemons that tests restart."""
import contextlib
import secrets
import socket

# The kernel can give a port of its ephemeral range to any other socket while the daemon is down.
NON_EPHEMERAL_PORTS = range(10_000, 32_768)


def find_free_address():
    for _ in range(100):
        port = secrets.choice(NON_EPHEMERAL_PORTS)
        with contextlib.suppress(OSError):
            for socket_type in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"
    raise OSError(f"no free port in {NON_EPHEMERAL_PORTS}")
