"""A UDP relay process. Each line on stdin selects a mode, and the end of stdin ends the process.

Usage: relay.py HOST LISTEN_PORT TARGET_PORT LOSS_RATE SEED
"""
import collections
import os
import random
import selectors
import socket
import sys
import time

Address = tuple[str, int]

# A multiple of the CRC32C polynomial: an XOR with it changes a packet but not the packet's CRC.
CRC_NEUTRAL_PATTERN = bytes.fromhex("80783bf682")
IDLE_TIMEOUT_S = 15


class Relay:
    def __init__(self, listen_address: Address, target: Address, loss_rate: float, seed: int) -> None:
        self._target = target
        self._loss_rate = loss_rate
        self._random = random.Random(seed)
        self._mode = "normal"
        self._selector = selectors.DefaultSelector()
        self._listen_socket = self._open_socket(listen_address, None)
        self._upstream_sockets: dict[Address, socket.socket] = {}
        self._last_use_s: dict[Address, float] = {}
        self._sent: collections.deque[tuple[bytes, Address, bool]] = collections.deque(maxlen=4096)

    def forward_datagrams(self) -> None:
        self._selector.register(0, selectors.EVENT_READ)
        while True:
            for key, _ in self._selector.select():
                if key.data:
                    self._receive_datagram(*key.data)
                elif modes := os.read(0, 4096).split():
                    self._mode = modes[-1].decode()
                else:
                    return
            if self._random.random() < 0.002:
                self._close_idle_sockets(0 if self._mode == "rebind" else IDLE_TIMEOUT_S)

    def _open_socket(self, address: Address, client: Address | None) -> socket.socket:
        new_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        new_socket.bind(address)
        self._selector.register(new_socket, selectors.EVENT_READ, (new_socket, client))
        return new_socket

    def _close_idle_sockets(self, idle_timeout_s: float) -> None:
        for client, last_use_s in list(self._last_use_s.items()):
            if time.monotonic() - last_use_s >= idle_timeout_s:
                self._selector.unregister(self._upstream_sockets[client])
                self._upstream_sockets.pop(client).close()
                del self._last_use_s[client]

    def _receive_datagram(self, ready_socket: socket.socket, client: Address | None) -> None:
        datagram, source = ready_socket.recvfrom(65536)
        is_upstream = client is None
        if self._mode in ("partition", "drop_upstream" if is_upstream else "drop_downstream"):
            return
        if self._random.random() < self._loss_rate:
            return
        if self._mode == "forge" and datagram[0] >= 0x80 and self._random.random() < 0.02:
            datagram = apply_xor(datagram, 100, CRC_NEUTRAL_PATTERN)
        if self._mode == "mutate" and self._random.random() < 0.1:
            self._send_mutations(datagram, client or source, is_upstream)
        self._sent.append((datagram, client or source, is_upstream))
        self._send_datagram(*self._sent[-1])

    def _send_mutations(self, datagram: bytes, client: Address, is_upstream: bool) -> None:
        """Sends a copy with a flipped bit, a truncated copy, a duplicate, and an earlier datagram."""
        offset = self._random.randrange(len(datagram))
        flipped = apply_xor(datagram, offset, bytes([1 << self._random.randrange(8)]))
        for mutation in (flipped, datagram[:offset], datagram):
            self._send_datagram(mutation, client, is_upstream)
        if self._sent:
            self._send_datagram(*self._random.choice(self._sent))

    def _send_datagram(self, datagram: bytes, client: Address, is_upstream: bool) -> None:
        if not is_upstream:
            self._listen_socket.sendto(datagram, client)
            return
        if client not in self._upstream_sockets:
            self._upstream_sockets[client] = self._open_socket((self._target[0], 0), client)
        self._last_use_s[client] = time.monotonic()
        self._upstream_sockets[client].sendto(datagram, self._target)


def apply_xor(datagram: bytes, offset: int, pattern: bytes) -> bytes:
    changed = bytes(left ^ right for left, right in zip(datagram[offset:], pattern))
    return datagram[:offset] + changed + datagram[offset + len(pattern):]


if __name__ == "__main__":
    host, listen_port, target_port, loss_text, seed_text = sys.argv[1:]
    relay = Relay((host, int(listen_port)), (host, int(target_port)), float(loss_text), int(seed_text))
    print("ready", flush=True)
    relay.forward_datagrams()
