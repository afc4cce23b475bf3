"""The initiator's side of one session: handshake, Control packets, Data packets and loss reports."""
import collections
import hmac
import os
import socket
import time

from .coding import MAX_RANK, STRIPE_BYTES, expand_seed
from .encoding import Reader, append_crc, encode_integer, encode_string, encode_varint
from .stream import Stream

HELLO, CHALLENGE, CONFIRM, REFUSAL, RESET, CONTROL = range(1, 7)
DATA = 0x80
EXPLICIT_COEFFICIENTS = 0x08
(ECHO, NEXT_SEQUENCE, FEEDBACK, FRAME_ACKNOWLEDGEMENT, FRAME_CHUNKS, QUEUED_DATA, PING,
 MESSAGE_ACKNOWLEDGEMENT, MESSAGE_CHUNKS, PATH_CHALLENGE, PATH_RESPONSE,
 CLOSE) = (1 << bit for bit in range(12))
EXTENSIONS = 0x4000
LOSS_REPORT = 3
TIMESTAMP_BYTES = 3
CONTROL_INTERVAL_S = 0.01

Slice = collections.namedtuple("Slice", "request_id stripe coefficients payload")


def encode_timestamp():
    return encode_integer(time.monotonic_ns() // 4000 % 2**24, TIMESTAMP_BYTES)


def append_tag(packet, key, number):
    return append_crc(packet, int.from_bytes(key[:4], "big") ^ number >> 24)


class Session:
    """Grants a fixed credit and rate, and raises ConnectionError when the responder ends the session."""

    def __init__(self, address, source_host="127.0.0.1"):
        host, _, port = address.rpartition(":")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((source_host, 0))
        self.socket.connect((host, int(port)))
        self.credit_packets = 64
        self.rate_packets_per_s = 5000
        self.parameters = b""  # The extension fields of the Hello.
        self.frame_stream = Stream()
        self.message_stream = Stream()
        self.slices = []
        self.reported_count = 0  # The loss reports cover the sequence numbers below it.
        self.announced_count = 0  # The responder's last "next sequence".
        self.is_established = False
        self._token = os.urandom(4)
        self._packet_number = 0

    def receive_datagrams(self, duration_s=CONTROL_INTERVAL_S):
        """Yields datagrams for `duration_s`, or those already received if it is 0."""
        deadline_s = time.monotonic() + (duration_s or CONTROL_INTERVAL_S)
        self.socket.settimeout(duration_s)
        while time.monotonic() < deadline_s:
            try:
                yield self.socket.recv(2048)
            except (TimeoutError, BlockingIOError):
                return

    def perform_handshake(self, timeout_s=120):
        version, role = b"\2", b"\0"
        hello_prefix = bytes([HELLO]) + self._token + version + os.urandom(16) + role + os.urandom(8)
        deadline_s = time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            self.socket.send(append_crc(hello_prefix + encode_timestamp() + encode_string(self.parameters)))
            for datagram in self.receive_datagrams():
                if datagram[0] == REFUSAL:
                    self.handle_datagram(datagram)
                if datagram[0] == CHALLENGE and self._accept_challenge(hello_prefix, datagram):
                    return
        raise TimeoutError(f"no valid Challenge within {timeout_s} s")

    def _accept_challenge(self, hello_prefix, challenge):
        reader = Reader(challenge)
        header, timestamp, cookie_time, cookie_mac, proof = map(reader.read_bytes, [14, 3, 8, 16, 16])
        hello = hello_prefix + timestamp + encode_string(self.parameters)
        # One request at a time and a packet every 10 ms are within any parameters, so they are not decoded.
        parameters = encode_string(reader.read_string())
        transcript = append_crc(hello) + append_crc(
            header + timestamp + cookie_time + cookie_mac + bytes(16) + parameters)
        secret = hmac.digest(bytes(32), b"rankcast session" + transcript, "sha256")
        self._send_key = hmac.digest(secret, b"initiator", "sha256")
        self._receive_key = hmac.digest(secret, b"responder", "sha256")
        self._responder_token = self._token[:1] + cookie_mac[:3]
        self._confirm = append_crc(bytes([CONFIRM]) + hello[1:] + cookie_time + cookie_mac)
        return proof == hmac.digest(secret, b"proof", "sha256")[:16]

    def send_control(self, fields):
        """`fields` maps each flag to its encoded fields, in wire order."""
        packet = (bytes([CONTROL]) + self._responder_token + encode_varint(self._packet_number)
                  + encode_varint(sum(fields)) + encode_timestamp() + b"".join(fields.values()))
        packet = append_tag(packet, self._send_key, self._packet_number)
        self._packet_number += 1
        self.socket.send(packet if self.is_established else self._confirm + packet)

    def send_state(self):
        """Sends one Control packet per stream, because two full chunks do not fit one."""
        feedback = (encode_varint(self.reported_count + self.credit_packets)
                    + encode_varint(self.rate_packets_per_s) + bytes([8]))
        for stream, acknowledgement_flag, chunks_flag in [
                (self.frame_stream, FRAME_ACKNOWLEDGEMENT, FRAME_CHUNKS),
                (self.message_stream, MESSAGE_ACKNOWLEDGEMENT, MESSAGE_CHUNKS)]:
            fields = {FEEDBACK: feedback, acknowledgement_flag: stream.encode_acknowledgement()}
            if not stream.is_acknowledged():
                fields[chunks_flag] = stream.encode_chunks()
            self.send_control(fields)

    def exchange_packets(self, duration_s=CONTROL_INTERVAL_S):
        self.send_state()
        for datagram in self.receive_datagrams(duration_s):
            self.handle_datagram(datagram)

    def close(self):
        with self.socket:
            if self.is_established:
                self.send_control({CLOSE: b""})

    def handle_datagram(self, datagram):
        reader = Reader(datagram)
        packet_type, token = reader.read_integer(1), reader.read_bytes(4)
        if packet_type == RESET and token == self._responder_token:
            raise ConnectionResetError("received a Reset")
        if token != self._token:
            return
        if packet_type == REFUSAL and not self.is_established:
            raise ConnectionRefusedError(f"received a Refusal with reason {datagram[21]}")
        if packet_type == CONTROL:
            self._handle_control(reader)
        elif packet_type >= DATA:
            self._handle_data(packet_type, reader)

    def _has_valid_tag(self, packet, number):
        return packet == append_tag(packet[:-4], self._receive_key, number)

    def _handle_control(self, reader):
        """Every field that is used here is idempotent, so an old packet is harmless."""
        if not self._has_valid_tag(reader.data, reader.read_varint()):
            return
        self.is_established = True
        flags = reader.read_varint()
        reader.read_bytes(TIMESTAMP_BYTES)
        field_readers = {
            ECHO: lambda: reader.read_bytes(TIMESTAMP_BYTES),
            NEXT_SEQUENCE: lambda: self._handle_next_sequence(reader.read_varint()),
            FEEDBACK: lambda: (reader.read_varint(), reader.read_varint(), reader.read_bytes(1)),
            PATH_CHALLENGE: lambda: self.send_control({PATH_RESPONSE: reader.read_bytes(8)}),
            PATH_RESPONSE: lambda: reader.read_bytes(8),
            FRAME_ACKNOWLEDGEMENT: lambda: self.frame_stream.read_acknowledgement(reader),
            FRAME_CHUNKS: lambda: self.frame_stream.read_chunks(reader),
            MESSAGE_ACKNOWLEDGEMENT: lambda: self.message_stream.read_acknowledgement(reader),
            MESSAGE_CHUNKS: lambda: self.message_stream.read_chunks(reader),
            EXTENSIONS: reader.read_string,
        }
        for flag, read_fields in field_readers.items():
            if flags & flag:
                read_fields()
        assert reader.offset == len(reader.data) - 4, f"undocumented fields with flags {flags:#x}"
        if flags & CLOSE:
            raise ConnectionAbortedError("received the close flag")

    def _handle_next_sequence(self, sequence_number):
        self.announced_count = sequence_number
        if sequence_number > self.reported_count:
            self.report_runs(0, sequence_number - self.reported_count)

    def _handle_data(self, packet_type, reader):
        """Reports a gap as lost at once, and ignores a packet that arrives after that report."""
        gap = (reader.read_integer(3) - self.reported_count + 2**23) % 2**24 - 2**23
        if gap < 0 or not self._has_valid_tag(reader.data, self.reported_count + gap):
            return
        self.is_established = True
        self.report_runs(*([0, gap, 1] if gap else [1]))
        reader.read_bytes(TIMESTAMP_BYTES)
        request_id = reader.read_integer(2)
        is_explicit = packet_type & EXPLICIT_COEFFICIENTS
        coefficients = reader.read_bytes(MAX_RANK) if is_explicit else expand_seed(reader.read_integer(4))
        self.slices.append(Slice(request_id, packet_type & 7, coefficients, reader.read_bytes(STRIPE_BYTES)))

    def report_runs(self, *run_lengths):
        self.frame_stream.write_record(bytes([LOSS_REPORT]) + b"".join(map(encode_varint, run_lengths)))
        self.reported_count += sum(run_lengths)
