"""What a modified console can decrypt on a mirror, by the formulas of the manual."""

import hmac
import io
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from harness import require_condition

SHORT_KEY_BYTES = 14
STORED_GENERATION_BYTES = (1 << 18) + 16
DAY_MICROSECONDS = 86_400_000_000


def compute_hmac(key, message):
    return hmac.digest(key, message, "sha256")


def decrypt_frame(key, frame):
    cipher = Cipher(algorithms.AES(compute_hmac(key, b"rankcast frame cipher")), modes.CTR(frame[:16]))
    return cipher.decryptor().update(frame[16:])


def read_hex_file(path):
    return bytes.fromhex(Path(path).read_text().strip().rpartition("-")[2])


def read_varint(stream):
    value = shift = 0
    while True:
        byte = stream.read(1)[0]
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return value


def make_short_key(key):
    return key[:SHORT_KEY_BYTES].ljust(32, b"\0")


def read_encrypted_file(key):
    """Returns the plaintext of the file in mirror/names that `key` names, or None."""
    path = Path("mirror/names", compute_hmac(key, b"rankcast mirror path").hex())
    return decrypt_frame(key, path.read_bytes()) if path.exists() else None


class TokenKeys:
    """The keys in the files LABEL.token and LABEL.key."""

    def __init__(self, prefix, label="console"):
        self.prefix = prefix
        fields = read_hex_file(f"{label}.token")[2 + len(prefix):]
        self.day = int.from_bytes(fields[:8], "big") // DAY_MICROSECONDS
        shared_secret = X25519PrivateKey.from_private_bytes(read_hex_file(f"{label}.key")).exchange(
            X25519PublicKey.from_public_bytes(fields[40:72])
        )
        keys = decrypt_frame(compute_hmac(shared_secret, b"rankcast sealed key"), fields[72:120])
        require_condition(keys.endswith(b"days"), "the token's format has changed")
        self.permanent_key, self.day_key = make_short_key(keys), make_short_key(keys[SHORT_KEY_BYTES:])

    def read_record(self, name):
        """Returns the mirror record of a name under the token's prefix."""
        keys = [self.permanent_key, self.day_key]
        for component in name.removeprefix(self.prefix).split("/")[1:]:
            keys = [make_short_key(compute_hmac(key, f"/{component}".encode())) for key in keys]
        stream = io.BytesIO(read_encrypted_file(keys[0]))
        first_day = read_varint(stream)
        key_frames = [stream.read(16 + SHORT_KEY_BYTES) for _ in range(read_varint(stream))]
        record_key = make_short_key(decrypt_frame(keys[1], key_frames[self.day - first_day]))
        return decrypt_frame(record_key, stream.read())

    def read_generations(self, content_hash, tree_root):
        """Returns the plaintext of each generation of the first object whose key the token gets."""
        secret = compute_hmac(self.permanent_key, b"rankcast mirror keys")
        key_file = read_encrypted_file(compute_hmac(compute_hmac(secret, tree_root), content_hash))
        if key_file is None:
            return []
        stream = io.BytesIO(key_file)
        data = Path("mirror/content", stream.read(32).hex(), "0").read_bytes()
        generations = []
        for _ in range(read_varint(stream)):
            begin, height, keys = read_varint(stream), read_varint(stream), [stream.read(32)]
            for _ in range(height):
                keys = [compute_hmac(key, bit) for key in keys for bit in (b"0", b"1")]
            for index, key in enumerate(keys, begin):
                if frame := data[index * STORED_GENERATION_BYTES:][:STORED_GENERATION_BYTES]:
                    generations.append(decrypt_frame(key, frame))
        return generations


def read_content_hashes(record, name):
    """Returns the SHA-256 and the tree root in the mirror record of a version."""
    fields = record.split(name.encode())[1]
    return fields[16:48], fields[48:80]
