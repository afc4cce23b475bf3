"""Decoding over GF(2^8)."""
SEGMENT_BYTES = 8192
STRIPE_BYTES = 1171
STRIPE_COUNT = 7
MAX_RANK = 32


def add_rows(left, right):
    return (int.from_bytes(left, "big") ^ int.from_bytes(right, "big")).to_bytes(len(left), "big")


def build_product_tables():
    """Returns, for each factor, the bytes.translate() table that multiplies by it."""
    doubles = bytes(value << 1 ^ (0x11D if value & 0x80 else 0) for value in range(256))
    tables = [bytes(256), bytes(range(256))]
    for factor in range(2, 256):
        tables.append(add_rows(tables[factor >> 1].translate(doubles), tables[factor & 1]))
    return tables


PRODUCT_TABLES = build_product_tables()


def expand_seed(seed):
    if seed < MAX_RANK:
        return bytes(index == seed for index in range(MAX_RANK))
    coefficients = b""
    for step in range(1, 5):
        value = (seed + step * 0x9E3779B97F4A7C15) % 2**64
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        coefficients += (value ^ value >> 31).to_bytes(8, "little")
    return coefficients.replace(b"\0", b"\1")


class Decoder:
    """Keeps each stripe of one generation in reduced row echelon form: coefficients, then the payload."""

    def __init__(self, size_bytes):
        self._size_bytes = size_bytes
        self._rank = -(-size_bytes // SEGMENT_BYTES)
        self._rows_by_pivot = [{} for _ in range(STRIPE_COUNT)]

    def get_missing_counts(self):
        return [self._rank - len(rows) if self._size_bytes > STRIPE_BYTES * stripe else 0
                for stripe, rows in enumerate(self._rows_by_pivot)]

    def add_slice(self, stripe, coefficients, payload):
        rows = self._rows_by_pivot[stripe]
        new_row = coefficients[:self._rank] + payload
        for pivot, row in rows.items():
            if new_row[pivot]:
                new_row = add_rows(new_row, row.translate(PRODUCT_TABLES[new_row[pivot]]))
        new_pivot = next((index for index in range(self._rank) if new_row[index]), None)
        if new_pivot is None:
            return
        inverse = PRODUCT_TABLES[new_row[new_pivot]].index(1)
        new_row = new_row.translate(PRODUCT_TABLES[inverse])
        for pivot, row in rows.items():
            if row[new_pivot]:
                rows[pivot] = add_rows(row, new_row.translate(PRODUCT_TABLES[row[new_pivot]]))
        rows[new_pivot] = new_row

    def get_bytes(self):
        segments = (b"".join(rows[index][self._rank:] for rows in self._rows_by_pivot if rows)
                    for index in range(self._rank))
        return b"".join(segment[:SEGMENT_BYTES] for segment in segments)[:self._size_bytes]
