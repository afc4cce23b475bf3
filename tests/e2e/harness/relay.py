"""A UDP relay that loses datagrams, has outages and rebinds like a NAT."""
import collections
import math
import random
import selectors
import socket
import threading


class Relay:
    """Forwards between any number of clients and the IPv4 address `target`, on its own thread.

    The relay drops everything in both directions while `downstream_bytes` is at least `byte_limit`, so a test
    can hold a transfer at a known position. A test can assign `byte_limit` at any time.
    After every `rebind_interval_bytes` downstream, the relay changes its source port toward the target.
    It ignores all source ports after the first `max_client_count`, and sends each one about
    `client_byte_limit` bytes.
    """

    def __init__(self, target, loss_rate=0.0, byte_limit=math.inf, rebind_interval_bytes=math.inf,
                 address="127.0.0.1:0", max_client_count=math.inf, client_byte_limit=math.inf):
        host, _, port = target.rpartition(":")
        self.byte_limit = byte_limit
        self.downstream_bytes = 0
        self._client_byte_limit = client_byte_limit
        self._bytes_by_client = collections.Counter()
        self.dropped_count = 0
        self.rebind_count = 0
        self._target = (host, int(port))
        self._loss_rate = loss_rate
        self._max_client_count = max_client_count
        self._rebind_interval_bytes = rebind_interval_bytes
        self._random = random.Random(1)
        self._selector = selectors.DefaultSelector()
        self._listen_socket = self._open_socket(client_address=None, port=int(address.split(":")[1]))
        self._upstream_sockets = {}
        self._blocked_clients = set()
        self.address = "{}:{}".format(*self._listen_socket.getsockname())
        self._is_closing = False
        self._thread = threading.Thread(target=self._forward_datagrams)
        self._thread.start()

    def is_blocked(self):
        return self.downstream_bytes >= self.byte_limit

    def remove_limit(self):
        self.byte_limit = math.inf

    def block_current_clients(self):
        """Drops all later traffic of the source ports seen so far, as a NAT with stale mappings does."""
        self._blocked_clients = set(self._upstream_sockets)

    def close(self):
        self._is_closing = True
        self._thread.join()
        self._close_upstream_sockets()
        self._listen_socket.close()
        self._selector.close()

    def _open_socket(self, client_address, port=0):
        new_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        new_socket.bind(("127.0.0.1", port))
        self._selector.register(new_socket, selectors.EVENT_READ, client_address)
        return new_socket

    def _close_upstream_sockets(self):
        for upstream_socket in self._upstream_sockets.values():
            self._selector.unregister(upstream_socket)
            upstream_socket.close()
        self._upstream_sockets.clear()

    def _forward_datagrams(self):
        while not self._is_closing:
            for key, _ in self._selector.select(timeout=0.05):
                self._forward_datagram(key.fileobj, client_address=key.data)
            if self.downstream_bytes >= (self.rebind_count + 1) * self._rebind_interval_bytes:
                self._close_upstream_sockets()
                self.rebind_count += 1

    def _forward_datagram(self, ready_socket, client_address):
        datagram, source = ready_socket.recvfrom(65536)
        is_client_blocked = ((client_address or source) in self._blocked_clients
                             or self._bytes_by_client[client_address] >= self._client_byte_limit)
        if self.is_blocked() or is_client_blocked or self._random.random() < self._loss_rate:
            self.dropped_count += 1
        elif client_address:
            self.downstream_bytes += self._listen_socket.sendto(datagram, client_address)
            self._bytes_by_client[client_address] += len(datagram)
        elif source in self._upstream_sockets or len(self._upstream_sockets) < self._max_client_count:
            if source not in self._upstream_sockets:
                self._upstream_sockets[source] = self._open_socket(source)
            self._upstream_sockets[source].sendto(datagram, self._target)
