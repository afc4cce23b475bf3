"""Measures when each link was live, and the offsets of the clocks. A probe carries no command.

A node sends and answers probes only while it runs, so its crash or pause interrupts them as a partition does.
"""
import contextlib
import dataclasses
import json
import os
import socket
import threading
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

from .deployment import PROBE_PORT, MachineDeployment
from .records import Recorder

PROBE_INTERVAL_S = 0.05
# A longer time without a round trip is a fault. Random loss of 10% in each direction does not cause one.
MAX_PROBE_GAP_S = 0.5
MAX_CONTACT_S = 2


@dataclass
class NodeState:
    node: str
    run_id: str
    disk_id: str
    has_caught_up: bool = False


@dataclass
class Contact:
    """Round trips without a gap and without a change of state. Times are on the recorder's clock."""

    own: NodeState
    peer: NodeState
    start_s: float
    end_s: float
    # The fastest round trip bounds the peer's clock minus the recorder's.
    min_offset_s: float
    max_offset_s: float


def load_disk_id(directory: Path) -> str:
    """Creates the ID on an empty disk. The ID is the target of a link, so that it appears atomically."""
    path = directory / "disk-id"
    if not path.is_symlink():
        path.symlink_to(uuid.uuid4().hex[:8])
        descriptor = os.open(directory, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    return os.readlink(path)


class Prober(threading.Thread):
    def __init__(self, deployment: MachineDeployment, recorder: Recorder) -> None:
        super().__init__(daemon=True)
        node, settings = deployment.node, deployment.settings
        self.state = NodeState(node, recorder.run_id, load_disk_id(deployment.directory))
        self._recorder = recorder
        self._contacts: dict[str, Contact] = {}
        # The publisher has the reference clock.
        peers = {end for link in settings.list_links() if node in link for end in link} | {"publisher"}
        self._addresses = [(socket.gethostbyname(settings.hosts[peer]), PROBE_PORT)
                           for peer in peers - {node}]
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind((deployment.listen_host, PROBE_PORT))

    def run(self) -> None:
        while True:
            for address in self._addresses:
                self._send_message({"send_s": time.monotonic()}, address)
            deadline_s = time.monotonic() + PROBE_INTERVAL_S
            while (remaining_s := deadline_s - time.monotonic()) > 0:
                self._socket.settimeout(remaining_s)
                with contextlib.suppress(TimeoutError):
                    self._receive_message()
            for peer, contact in list(self._contacts.items()):
                if time.monotonic() - contact.end_s > MAX_PROBE_GAP_S:
                    self._finish_contact(peer)

    def _send_message(self, message: dict[str, object], address: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):  # A partition can refuse the datagram.
            self._socket.sendto(json.dumps(message).encode(), address)

    def _receive_message(self) -> None:
        datagram, address = self._socket.recvfrom(2048)
        message, now_s = json.loads(datagram), time.monotonic()
        if "reply_s" not in message:
            self._send_message(message | {"reply_s": now_s, "state": dataclasses.asdict(self.state)}, address)
        elif now_s - message["send_s"] < MAX_PROBE_GAP_S:
            self._add_round_trip(Contact(dataclasses.replace(self.state), NodeState(**message["state"]),
                                         now_s, now_s, message["reply_s"] - now_s,
                                         message["reply_s"] - message["send_s"]))

    def _add_round_trip(self, trip: Contact) -> None:
        contact = self._contacts.setdefault(trip.peer.node, trip)
        if ((contact.own, contact.peer) != (trip.own, trip.peer)
                or trip.end_s - contact.end_s > MAX_PROBE_GAP_S
                or trip.end_s - contact.start_s > MAX_CONTACT_S):
            self._finish_contact(trip.peer.node)
            contact = self._contacts[trip.peer.node] = trip
        contact.end_s = trip.end_s
        if trip.max_offset_s - trip.min_offset_s < contact.max_offset_s - contact.min_offset_s:
            contact.min_offset_s, contact.max_offset_s = trip.min_offset_s, trip.max_offset_s

    def _finish_contact(self, peer: str) -> None:
        self._recorder.write_row("contact", dataclasses.asdict(self._contacts.pop(peer)), is_durable=False)
