"""Name resolution, Interests and verification."""
import collections
import hashlib
import itertools
import time

from cryptography.hazmat.primitives.serialization import load_pem_public_key

from .coding import MAX_RANK, SEGMENT_BYTES, Decoder
from .encoding import Reader, encode_integer, encode_string, encode_varint

GENERATION_BYTES = MAX_RANK * SEGMENT_BYTES
HASH_BYTES = 32
DIRECTORY_CHANNEL = 1
MANIFEST_VERSION, DIRECTORY_VERSION = 1, 2
SUCCESS, PROVISIONAL = 0, 0
RESOLVE, DESCRIBE, LIST, REPLY = range(4)
CONTENT, INTEREST, CANCEL, NACK = 0, 1, 2, 6
URGENT, PER_STRIPE_COUNTS, FIRST_SEGMENT = 0x02, 0x04, 0x08
RESOLVE_RETRY_DELAY_S = 0.1

Manifest = collections.namedtuple("Manifest", "size_bytes content_hash tree_root content_id")


def hash_bytes(data):
    return hashlib.sha256(data).digest()


def encode_directory_request(message_type, request_id, fields):
    return bytes([DIRECTORY_CHANNEL, DIRECTORY_VERSION, message_type]) + encode_varint(request_id) + fields


def encode_interest(request_id, generation_index, counts, flags=0):
    """With FIRST_SEGMENT in `flags`, the first segment is 0."""
    return (bytes([INTEREST]) + encode_integer(request_id, 2) + bytes([flags | PER_STRIPE_COUNTS])
            + encode_varint(generation_index) + bytes(counts) + (b"\0" if flags & FIRST_SEGMENT else b""))


def read_manifest(reader, expected_name, public_key_pem):
    """Raises cryptography.exceptions.InvalidSignature unless `public_key_pem` has signed the manifest."""
    start_offset = reader.offset
    assert (reader.read_integer(1), reader.read_string().decode()) == (MANIFEST_VERSION, expected_name)
    _timestamp, size, content_hash, tree_root, _key = map(reader.read_bytes, [8, 8, 32, 32, 32])
    signed_bytes = encode_string(b"rankcast manifest") + reader.data[start_offset:reader.offset]
    load_pem_public_key(public_key_pem).verify(reader.read_bytes(64), signed_bytes)
    content_id = hash_bytes(size + content_hash + tree_root)
    return Manifest(int.from_bytes(size, "big"), content_hash, tree_root, content_id)


def compute_levels(size_bytes, unit_bytes=GENERATION_BYTES, first_index=0):
    """Returns the (index, size) of each generation, in one list per level from the tree root to the data."""
    sizes = [min(unit_bytes, size_bytes - offset) for offset in range(0, size_bytes, unit_bytes)]
    level = list(enumerate(sizes, first_index))
    if len(level) <= 1:
        return [level]
    return [*compute_levels(HASH_BYTES * len(level), SEGMENT_BYTES, first_index + len(level)), level]


class Client:
    """Fetches one generation at a time over `session`, and raises TimeoutError after `timeout_s` in total."""

    def __init__(self, session, timeout_s=120):
        self._session = session
        self._deadline_s = time.monotonic() + timeout_s
        self._request_ids = itertools.cycle(range(2**16))

    def resolve_name(self, name, public_key_pem):
        while True:
            status, reader = self._query_directory(RESOLVE, encode_string(name.encode()) + b"\0")
            if status == SUCCESS:
                break
            time.sleep(RESOLVE_RETRY_DELAY_S)
        # With one path there is no other record to compare, so the sequence number is not needed.
        *_counts_and_flag, row_count, _number, is_tombstone = (reader.read_varint() for _ in range(6))
        assert row_count > 0 and not is_tombstone
        return read_manifest(reader, name, public_key_pem)

    def fetch_content(self, manifest):
        """The bytes of each level are the hashes of the next one."""
        data = manifest.tree_root
        for level in compute_levels(manifest.size_bytes):
            hashes, data = Reader(data), b""
            for index, size_bytes in level:
                generation = self._fetch_generation(manifest.content_id, index, size_bytes)
                assert hash_bytes(generation) == hashes.read_bytes(HASH_BYTES), f"generation {index} is wrong"
                data += generation
        assert hash_bytes(data) == manifest.content_hash
        return data

    def _exchange_packets(self):
        if time.monotonic() > self._deadline_s:
            raise TimeoutError("the fetch has exceeded timeout_s")
        self._session.exchange_packets()

    def _query_directory(self, message_type, fields):
        """Returns the status of the final reply, and a Reader after its freshness field."""
        request_id = next(self._request_ids)
        reply_header = encode_directory_request(REPLY, request_id, b"")
        self._session.message_stream.write_record(encode_directory_request(message_type, request_id, fields))
        while True:
            self._exchange_packets()
            for record in self._session.message_stream.read_records():
                if record.startswith(reply_header):
                    reader = Reader(record.removeprefix(reply_header))
                    status, freshness = reader.read_bytes(2)
                    if freshness != PROVISIONAL:
                        return status, reader

    def _fetch_generation(self, content_id, index, size_bytes):
        """Requests uncoded segments of odd generations and random combinations of even ones, to use both."""
        decoder = Decoder(size_bytes)
        flags = FIRST_SEGMENT if index % 2 else 0
        self._session.frame_stream.write_record(bytes([CONTENT]) + content_id)
        while any(counts := decoder.get_missing_counts()):
            request_id = next(self._request_ids)
            self._session.frame_stream.write_record(encode_interest(request_id, index, counts, flags))
            flags = 0
            for received in self._receive_slices(request_id, sum(counts)):
                decoder.add_slice(received.stripe, received.coefficients, received.payload)
        return decoder.get_bytes()

    def _receive_slices(self, request_id, expected_count):
        """Returns fewer than `expected_count` slices after a Nack and its retry delay."""
        slices = []
        retry_time_s = float("inf")
        while len(slices) < expected_count and time.monotonic() < retry_time_s:
            self._exchange_packets()
            slices += [received for received in self._session.slices if received.request_id == request_id]
            self._session.slices.clear()
            for record in self._session.frame_stream.read_records():
                if record.startswith(bytes([NACK]) + encode_integer(request_id, 2)):
                    retry_time_s = time.monotonic() + Reader(record[4:]).read_varint() / 1000
        return slices
