"""The exchange of docs/entitlements.md, and single requests whose refusal is a result."""
import hmac

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from .encoding import encode_integer, encode_string
from .fetch import CONTENT, DESCRIBE, LIST, NACK, RESOLVE, Client, encode_interest

ENTITLEMENT_CHANNEL = 11
CHALLENGE_REQUEST, CHALLENGE, PROOF, RESULT = range(4)
ACCEPTED, EXPIRED, UNKNOWN_ISSUER, WRONG_CONSOLE, INVALID = range(5)
NOT_ENTITLED = 8


def read_tagged_hex(path):
    return bytes.fromhex(path.read_text().rpartition("-")[2])


def make_proof(challenge, token, console_key):
    """Returns the fields of a proof."""
    server_key, nonce = challenge[:32], challenge[32:64]
    secret = X25519PrivateKey.from_private_bytes(console_key).exchange(
        X25519PublicKey.from_public_bytes(server_key))
    mac = hmac.digest(secret, encode_string(b"rankcast token proof") + nonce + token, "sha256")
    return nonce + encode_string(token) + mac


class EntitledClient(Client):
    def exchange_message(self, message_type, fields, reply_type):
        self._session.message_stream.write_record(bytes([ENTITLEMENT_CHANNEL, message_type]) + fields)
        while True:
            self._exchange_packets()
            for record in self._session.message_stream.read_records():
                if record.startswith(bytes([ENTITLEMENT_CHANNEL, reply_type])):
                    return record[2:]

    def request_challenge(self):
        return self.exchange_message(CHALLENGE_REQUEST, b"", CHALLENGE)

    def send_proof(self, proof):
        """Returns the status."""
        return self.exchange_message(PROOF, proof, RESULT)[0]

    def present_token(self, token, console_key):
        return self.send_proof(make_proof(self.request_challenge(), token, console_key))

    def query_name(self, name):
        """Returns the status and the row count of a Resolve, a Describe and a List."""
        results = []
        for message_type in (RESOLVE, DESCRIBE, LIST):
            status, reader = self._query_directory(message_type, encode_string(name.encode()) + b"\0")
            *_counts_and_flag, row_count = (reader.read_varint() for _ in range(4))
            results.append((status, row_count))
        return results

    def is_generation_served(self, content_id, index=0):
        """Returns whether an Interest gets a slice before a Nack."""
        request_id = next(self._request_ids)
        self._session.frame_stream.write_record(bytes([CONTENT]) + content_id)
        self._session.frame_stream.write_record(encode_interest(request_id, index, [1] * 7))
        while not any(received.request_id == request_id for received in self._session.slices):
            self._exchange_packets()
            for record in self._session.frame_stream.read_records():
                if record.startswith(bytes([NACK]) + encode_integer(request_id, 2)):
                    return False
        return True
