"""Listen addresses for daemons that tests restart."""
import contextlib
import itertools
import os
import secrets
import socket

# The kernel can give a port of its ephemeral range to any other socket while the daemon is down.
NON_EPHEMERAL_PORTS = range(10_000, 32_768)


# A probe sees neither a daemon that is down nor one in another namespace. So each pytest worker has its own
# ports, and uses them in a cycle. The random start separates concurrent pytest runs.
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
WORKER_PORTS = NON_EPHEMERAL_PORTS[WORKER_INDEX % WORKER_COUNT::WORKER_COUNT]
port_cycle = itertools.islice(itertools.cycle(WORKER_PORTS), secrets.randbelow(len(WORKER_PORTS)), None)


def find_free_address():
    for port in itertools.islice(port_cycle, 100):
        with contextlib.suppress(OSError):
            for socket_type in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"
    raise OSError(f"no free port in {NON_EPHEMERAL_PORTS}")
