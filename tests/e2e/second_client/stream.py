"""Both directions of one reliable stream."""
from .encoding import Reader, encode_string, encode_varint

CHUNK_BYTES = 960


class Stream:
    """The sender has one chunk in flight, and repeats it in every Control packet."""

    def __init__(self):
        self._unsent = b""
        self._chunk = b""
        self._chunk_number = 0
        self._received = b""
        self._early_chunks = {}
        self._first_missing_number = 0

    def is_acknowledged(self):
        return not self._chunk and not self._unsent

    def write_record(self, record):
        self._unsent += encode_string(record)

    def read_records(self):
        while True:
            reader = Reader(self._received)
            try:
                record = reader.read_string()
            except EOFError:
                return
            self._received = self._received[reader.offset:]
            yield record

    def encode_chunks(self):
        if not self._chunk:
            self._chunk, self._unsent = self._unsent[:CHUNK_BYTES], self._unsent[CHUNK_BYTES:]
        return encode_varint(1) + encode_varint(self._chunk_number) + encode_string(self._chunk)

    def encode_acknowledgement(self):
        return encode_varint(self._first_missing_number) + encode_string(b"")

    def read_acknowledgement(self, reader):
        if reader.read_varint() > self._chunk_number:
            self._chunk = b""
            self._chunk_number += 1
        reader.read_string()

    def read_chunks(self, reader):
        number = 0
        for _ in range(reader.read_varint()):
            number += reader.read_varint()
            chunk = reader.read_string()
            if number >= self._first_missing_number:
                self._early_chunks[number] = chunk
        while self._first_missing_number in self._early_chunks:
            self._received += self._early_chunks.pop(self._first_missing_number)
            self._first_missing_number += 1
