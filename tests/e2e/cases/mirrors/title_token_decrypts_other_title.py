"""The mirror record of one title has the secret that encrypts every title of its restricted prefix.

Promise: docs/entitlements.md: "One restricted prefix serves any number of titles", and an entitled player
cannot "fetch outside the token's prefix".
Trigger: a console has a token for /paid/owned, and asks a router that lacks the restriction for
/paid/other/1.0. The case applies the formulas of docs/mirrors.md to the token, that reply and the mirror's
files.
Expected: they do not yield the bytes of /paid/other/1.0. With CONTROL=1, the titles have separate
restrictions. Needs python3-cryptography.
"""

import hmac
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success, start_relay
from operations import IS_CONTROL, wait_until_ready

OWNED_PREFIX, OWNED_NAME, OTHER_NAME = "/paid/owned", "/paid/owned/1.0", "/paid/other/1.0"


def compute_hmac(key, message):
    return hmac.digest(key, message, "sha256")


def decrypt_frame(key, frame):
    cipher = Cipher(algorithms.AES(compute_hmac(key, b"rankcast frame cipher")), modes.CTR(frame[:16]))
    return cipher.decryptor().update(frame[16:])


def read_hex_file(path):
    return bytes.fromhex(Path(path).read_text().strip().rpartition("-")[2])


def read_content_secret():
    """Returns `content_secret` of the mirror record of OWNED_NAME, or None."""
    sealed_key = read_hex_file("console.token")[2 + len(OWNED_PREFIX) + 8 + 32:][:80]
    shared_secret = X25519PrivateKey.from_private_bytes(read_hex_file("console.key")).exchange(
        X25519PublicKey.from_public_bytes(sealed_key[:32])
    )
    prefix_key = decrypt_frame(compute_hmac(shared_secret, b"rankcast sealed key"), sealed_key[32:])
    name_key = compute_hmac(prefix_key, b"/1.0")
    path = Path("mirror/names", compute_hmac(name_key, b"rankcast mirror path").hex())
    require_condition(path.exists(), "the mirror's format has changed; adapt read_content_secret")
    record = decrypt_frame(name_key, path.read_bytes())
    return record[11:43] if record[10] == 1 else None


def list_plaintexts(content_secret, datagrams):
    """Yields the first object of each manifest of OTHER_NAME in `datagrams`."""
    for datagram in datagrams:
        for fields in datagram.split(OTHER_NAME.encode())[1:]:
            content_hash, tree_root = fields[16:48], fields[48:80]
            key = compute_hmac(compute_hmac(content_secret, tree_root), content_hash)
            path = Path("mirror/content", compute_hmac(key, b"rankcast mirror path").hex(), "0")
            if path.exists():
                yield decrypt_frame(key, path.read_bytes())


def record_datagram(payload, is_downlink):
    if is_downlink:
        datagrams.append(payload)
    return payload


key_prefixes = {"paid": OWNED_PREFIX, "other": "/paid/other"} if IS_CONTROL else {"paid": "/paid"}
studio = MirroredNetwork(key_prefixes)
source = studio.network.create_source(200_000)
studio.require_command("publish", source, OTHER_NAME, key_directory=list(key_prefixes)[-1])
studio.require_command("publish", studio.network.create_source(1000), OWNED_NAME, key_directory="paid")
studio.require_command("publish", studio.network.create_source(1000), "/public/1.0")
require_success(studio.run_mirror(*(f"--issuer-key={directory}/issuer.key" for directory in key_prefixes)))
token_arguments, server = studio.issue_token("paid", OWNED_PREFIX), MirrorServer()
require_success(studio.run_fetch(OWNED_NAME, [server], "owned", *token_arguments))
for path in (studio.router, server):
    fetch = studio.run_fetch(OTHER_NAME, [path], "other.bin", *token_arguments)
    require_condition(fetch.exit_code == 8, f"expected exit 8 via {path}, got {fetch.format_outcome()}")

router, datagrams = studio.network.start_router("uninformed", studio.origins), []
wait_until_ready(router)
studio.run_fetch(OTHER_NAME, [start_relay(router, record_datagram)], "other.bin", timeout_s=4)
content_secret = read_content_secret()
is_readable = bool(content_secret) and source.read_bytes() in list_plaintexts(content_secret, datagrams)
report_result(
    not is_readable,
    f"the token for {OWNED_PREFIX} {'decrypts' if is_readable else 'does not decrypt'} {OTHER_NAME}",
)
