"""A client that is written from the protocol documentation fetches from a real router."""
import contextlib

import pytest
from cryptography.exceptions import InvalidSignature
from harness import Content, Keys
from second_client import Client, Session
from second_client.encoding import append_crc, encode_extension, encode_string
from second_client.session import EXTENSIONS, LOSS_REPORT
from second_client.stream import Stream

UNKNOWN_FIELD = encode_extension(1000, b"later")


class LaterStream(Stream):
    """Precedes each frame or message with one of an unknown type or channel, and appends an unknown field."""

    def write_record(self, record):
        if record[0] != LOSS_REPORT:
            super().write_record(bytes([200]) + b"later")
            record += UNKNOWN_FIELD
        super().write_record(record)


class LaterSession(Session):
    """Uses every extension point, as the client of a later release may."""

    def __init__(self, address):
        super().__init__(address)
        self.parameters = UNKNOWN_FIELD
        self.frame_stream, self.message_stream = LaterStream(), LaterStream()

    def send_control(self, fields):
        super().send_control({**fields, EXTENSIONS: encode_string(UNKNOWN_FIELD), 1 << 40: b""})


def connect_client(network, target, session_class=Session):
    session = network.enter_context(contextlib.closing(session_class(target.address)))
    session.perform_handshake()
    return Client(session)


@pytest.mark.parametrize("thread_count", [1, 3])
def test_boundary_sizes_over_a_lossy_relay_that_rebinds(network, thread_count):
    network.start_origins()
    sizes_bytes = [0, 1, 1171, 1172, 8192, 8193, 262_144, 262_145, 900_000]
    contents = [network.publish_content(size_bytes) for size_bytes in sizes_bytes]
    relay = network.start_relay(network.start_router("--threads", thread_count), loss_rate=0.1,
                                rebind_interval_bytes=700_000)
    client = connect_client(network, relay)
    for content in contents:
        manifest = client.resolve_name(content.name, network.keys.public_key.read_bytes())
        assert client.fetch_content(manifest) == content.path.read_bytes()
    assert relay.dropped_count > 0 and relay.rebind_count > 0


def test_documented_content_id_and_signature(network):
    origins = network.start_origins()
    content = Content("/test/zeros", network.make_path("content"))
    content.path.write_bytes(bytes(262_145))
    network.start_publish(content).wait_for_exit()
    other_keys = Keys(network.make_path("keys"))
    client = connect_client(network, origins[0])
    manifest = client.resolve_name(content.name, network.keys.public_key.read_bytes())
    assert manifest.content_id.hex() == "64b971fcf48652ef5ee4da4476eaa8b7db062915b28154f75a233b346234d7ff"
    with pytest.raises(InvalidSignature):
        client.resolve_name(content.name, other_keys.public_key.read_bytes())


def test_a_router_serves_the_client_of_a_later_release(network):
    network.start_origins()
    content = network.publish_content(300_000)
    client = connect_client(network, network.start_router(), LaterSession)
    manifest = client.resolve_name(content.name, network.keys.public_key.read_bytes())
    assert client.fetch_content(manifest) == content.path.read_bytes()


@pytest.mark.parametrize("version", [1, 3])
def test_another_version_gets_the_invariant_refusal(network, version):
    session = network.enter_context(contextlib.closing(Session(network.start_origins()[0].address)))
    token, nonce = b"\0abc", bytes(range(16))
    session.socket.send(append_crc(b"\1" + token + bytes([version]) + nonce + bytes(12)))
    assert next(session.receive_datagrams(60)) == append_crc(b"\4" + token + nonce + b"\0")
