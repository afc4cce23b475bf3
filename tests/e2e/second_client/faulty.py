"""Greedy and broken clients. A behavior is a generator that sends a few packets per step on one session."""
import contextlib
import itertools
import random
import threading

from .coding import MAX_RANK, STRIPE_COUNT
from .encoding import encode_integer, encode_string, encode_varint
from .fetch import (CANCEL, CONTENT, GENERATION_BYTES, LIST, RESOLVE, URGENT, encode_directory_request,
                    encode_interest)
from .session import CONTROL, DATA, MESSAGE_CHUNKS, FRAME_CHUNKS, Session
from .stream import CHUNK_BYTES

INTEGRITY_CHANNEL = 3
UNLIMITED = 2**31


class UnverifiedSession(Session):
    """Skips the tag check, which in Python is slower than a router's retransmissions."""

    def _has_valid_tag(self, packet, number):
        return True


def exchange_control_packets(session):
    """Discards Data packets without decoding or reporting them."""
    session.send_state()
    for datagram in session.receive_datagrams(0):
        if datagram[0] <= CONTROL:
            session.handle_datagram(datagram)
        elif datagram[0] >= DATA:
            session.announced_count = max(session.announced_count, int.from_bytes(datagram[5:8], "big"))
    for stream in (session.frame_stream, session.message_stream):
        list(stream.read_records())


def send_records(session, stream, records):
    """Sends 40 of `records` whenever the earlier ones are acknowledged, and keeps the session alive."""
    while True:
        if stream.is_acknowledged():
            for record in itertools.islice(records, 40):
                stream.write_record(record)
        exchange_control_packets(session)
        yield


def generate_interests(manifest, generator):
    """Yields urgent Interests for whole random generations."""
    yield bytes([CONTENT]) + manifest.content_id
    for request_id in range(2**16):
        index = generator.randrange(manifest.size_bytes // GENERATION_BYTES)
        yield encode_interest(request_id, index, [MAX_RANK] * STRIPE_COUNT, URGENT)


def request_without_credit(session, manifest, generator):
    session.credit_packets = 0
    return send_records(session, session.frame_stream, generate_interests(manifest, generator))


def request_at_minimum_rate(session, manifest, generator):
    session.rate_packets_per_s = 20
    session.credit_packets = UNLIMITED
    return send_records(session, session.frame_stream, generate_interests(manifest, generator))


def request_without_reporting(session, manifest, generator):
    session.credit_packets = session.rate_packets_per_s = UNLIMITED
    session.report_runs = lambda *run_lengths: None
    return send_records(session, session.frame_stream, generate_interests(manifest, generator))


def request_at_maximum_rate(session, manifest, generator, leading_runs=()):
    for _ in request_without_reporting(session, manifest, generator):
        yield
        exchange_control_packets(session)
        if session.announced_count > session.reported_count:
            Session.report_runs(session, *leading_runs, session.announced_count - session.reported_count)
        while not session.frame_stream.is_acknowledged():
            yield
            exchange_control_packets(session)


def report_everything_lost(session, manifest, generator):
    return request_at_maximum_rate(session, manifest, generator, leading_runs=[0])


def request_and_cancel(session, manifest, generator):
    interests = generate_interests(manifest, generator)
    session.frame_stream.write_record(next(interests))
    records = (record for request_id, interest in enumerate(interests)
               for record in (interest, bytes([CANCEL]) + encode_integer(request_id, 2)))
    return send_records(session, session.frame_stream, records)


def request_unknown_contents(session, manifest, generator):
    records = (record for interest in generate_interests(manifest, generator)
               for record in (bytes([CONTENT]) + generator.randbytes(32), interest))
    return send_records(session, session.frame_stream, records)


def request_without_acknowledging(session, manifest, generator):
    for stream in (session.frame_stream, session.message_stream):
        stream.read_chunks = lambda reader: [(reader.read_varint(), reader.read_string())
                                             for _ in range(reader.read_varint())]
    messages = (message for number in itertools.count() for message in (
        encode_directory_request(LIST, number, encode_string(b"/") + encode_string(b"")),
        encode_directory_request(RESOLVE, number, encode_string(b"/%d" % generator.getrandbits(64)) + b"\0"),
        bytes([INTEGRITY_CHANNEL]) + manifest.content_id + encode_varint(number % 100)))
    return zip(request_without_credit(session, manifest, generator),
               send_records(session, session.message_stream, messages))


def omit_first_chunk(session, manifest, generator):
    for number in itertools.cycle(range(1, 256)):
        chunks = encode_varint(1) + encode_varint(number) + encode_string(generator.randbytes(CHUNK_BYTES))
        for flag in (FRAME_CHUNKS, MESSAGE_CHUNKS):
            session.send_control({flag: chunks})
        exchange_control_packets(session)
        yield


def send_mutated_records(session, manifest, generator):
    def mutate_record(record):
        offset = generator.randrange(len(record))
        value = generator.choice([generator.randrange(40), 2**generator.randrange(65) - 1])
        return record[:offset] + encode_varint(value) + record[offset + generator.choice([1, 1, 99]):]

    session.credit_packets, session.rate_packets_per_s = generator.choices([0, 1, 2**32 - 1], k=2)
    records = (mutate_record(record) if generator.random() < 0.05 else record
               for record in generate_interests(manifest, generator))
    return send_records(session, session.frame_stream, records)


BEHAVIORS = [request_without_credit, request_at_minimum_rate, request_without_reporting,
             request_at_maximum_rate, report_everything_lost, request_and_cancel, request_unknown_contents,
             request_without_acknowledging, omit_first_chunk, send_mutated_records]


class FaultyClient:
    """Runs `behavior` on `session_count` sessions from `source_host`, and replaces each one that ends."""

    def __init__(self, address, source_host, manifest, behavior, session_count):
        self.round_count = 0
        self.handshake_count = 0
        self.stop_event = threading.Event()
        self._steps = [self._run_sessions(address, source_host, manifest, behavior, random.Random(index))
                       for index in range(session_count)]

    def run_until_stopped(self):
        while not self.stop_event.wait(0.003):
            for steps in self._steps:
                next(steps)
            self.round_count += 1
        for steps in self._steps:
            steps.close()

    def _run_sessions(self, address, source_host, manifest, behavior, generator):
        while True:
            session = UnverifiedSession(address, source_host)
            with session.socket, contextlib.suppress(ConnectionError):
                session.perform_handshake()
                self.handshake_count += 1
                yield from behavior(session, manifest, generator)
            yield
