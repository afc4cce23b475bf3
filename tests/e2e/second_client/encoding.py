"""Integers, strings and CRC32C."""


def encode_integer(value, size_bytes):
    return value.to_bytes(size_bytes, "big")


def encode_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_string(data):
    return encode_varint(len(data)) + data


def encode_extension(extension_type, value):
    return encode_varint(extension_type) + encode_string(value)


class Reader:
    """Raises EOFError on a read past the end of `data`."""

    def __init__(self, data):
        self.data = data
        self.offset = 0

    def read_bytes(self, size_bytes):
        if self.offset + size_bytes > len(self.data):
            raise EOFError(f"expected {size_bytes} bytes at offset {self.offset} of {len(self.data)}")
        self.offset += size_bytes
        return self.data[self.offset - size_bytes:self.offset]

    def read_integer(self, size_bytes):
        return int.from_bytes(self.read_bytes(size_bytes), "big")

    def read_varint(self):
        byte = self.read_integer(1)
        return byte if byte < 0x80 else byte & 0x7F | self.read_varint() << 7

    def read_string(self):
        return self.read_bytes(self.read_varint())


def compute_crc_table_entry(register):
    for _ in range(8):
        register = register >> 1 ^ (0x82F63B78 if register & 1 else 0)
    return register


CRC_TABLE = [compute_crc_table_entry(byte) for byte in range(256)]


def append_crc(data, register=0xFFFFFFFF):
    for byte in data:
        register = CRC_TABLE[register & 0xFF ^ byte] ^ register >> 8
    return data + encode_integer(register, 4)
