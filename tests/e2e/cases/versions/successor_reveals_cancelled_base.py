"""Detects this fault: the release of a fixed build reveals the key of its cancelled base.

Expected: the released key and the two preloads do not yield the replaced file. The case takes the
released key from the store of an origin, because no command prints it; every console receives that key.
It needs the program openssl and libzstd. With CONTROL=1, 2.0.1 is published with --base 1.9 instead.
"""

import ctypes
import hmac
import shutil
import subprocess
from pathlib import Path

from harness import report_result, require_condition, require_success
from studio import IS_CONTROL, Studio, generate_bytes, get_name

ZSTD_MAGIC = bytes.fromhex("28b52ffd")
TAG_BYTES, KEY_BYTES, CHECKSUM_BYTES, GENERATION_BYTES = 16, 32, 32, 262144
MAX_FRAME_BYTES, MAX_TABLE_BYTES = 2 << 20, 1024


def run_cipher(release_key, options, data):
    cipher_key = hmac.digest(release_key, b"rankcast frame cipher", "sha256")
    return subprocess.run(
        ["openssl", "enc", *options, "-K", cipher_key.hex()], input=data, check=True, capture_output=True
    ).stdout


def decrypt_frame(release_key, content, offset):
    """Returns the decompressed frame that starts at `offset`, or no bytes."""
    frame = run_cipher(
        release_key,
        ["-aes-256-ctr", "-iv", content[offset:offset + TAG_BYTES].hex()],
        content[offset + TAG_BYTES:offset + MAX_FRAME_BYTES],
    )
    frame_bytes = zstd.ZSTD_findFrameCompressedSize(frame, len(frame))
    output = ctypes.create_string_buffer(MAX_FRAME_BYTES)
    output_bytes = zstd.ZSTD_decompress(output, len(output), frame, frame_bytes) if frame_bytes > 0 else 0
    return output.raw[: max(0, output_bytes)]


def list_frame_offsets(release_key, content):
    """Returns each offset at which a tag and an encrypted zstd magic number start."""
    offsets = range(len(content) - 2 * TAG_BYTES)
    keystream = run_cipher(
        release_key,
        ["-aes-256-ecb", "-nopad"],
        b"".join(content[offset:offset + TAG_BYTES] for offset in offsets),
    )
    magic = int.from_bytes(ZSTD_MAGIC, "big")
    return [
        offset
        for offset in offsets
        if int.from_bytes(keystream[offset * TAG_BYTES:offset * TAG_BYTES + 4], "big")
        ^ int.from_bytes(content[offset + TAG_BYTES:offset + TAG_BYTES + 4], "big")
        == magic
    ]


def preload_content(label, output):
    """Returns the ciphertext of the version itself, without the checksums of its slots."""
    require_success(studio.fetch_name(get_name(label), output, "--preload"))
    slots = next(Path(f"{output}.rankcast/preload").glob("*.version")).read_bytes()
    return b"".join(
        slots[offset + CHECKSUM_BYTES:offset + CHECKSUM_BYTES + GENERATION_BYTES]
        for offset in range(0, len(slots), CHECKSUM_BYTES + GENERATION_BYTES)
    )


studio = Studio(origin_count=2)
require_condition(shutil.which("openssl"), "the program openssl is missing")
zstd = ctypes.CDLL("libzstd.so.1")
secret, replacement = generate_bytes(3, 20_000), generate_bytes(4, 20_000)
files = {"game": generate_bytes(1, 50_000)}
studio.publish_tree("1.9", files)
files |= {"engine": generate_bytes(2, 2_000_000), "credits": secret}
studio.publish_tree("2.0", files, "--base", get_name("1.9"), "--embargo")
cancelled_content = preload_content("2.0", "first-console")
studio.publish_tree(
    "2.0.1", files | {"credits": replacement}, "--base", get_name("1.9" if IS_CONTROL else "2.0"), "--embargo"
)
released_content = preload_content("2.0.1", "second-console")
studio.require_command("unpublish", get_name("2.0"))
studio.require_command("release", get_name("2.0.1"))

key_records = [path.read_bytes() for path in (studio.origins[0].store / "records").glob("*.key")]
released_key = next(record for record in key_records if get_name("2.0.1").encode() in record)[
    -KEY_BYTES - CHECKSUM_BYTES:-CHECKSUM_BYTES
]
frames = [
    decrypt_frame(released_key, released_content, offset)
    for offset in list_frame_offsets(released_key, released_content)
]
require_condition(
    any(replacement in frame for frame in frames), "the released key does not decrypt the new file of 2.0.1"
)
candidate_keys = {
    frame[offset:offset + KEY_BYTES]
    for frame in frames
    if len(frame) <= MAX_TABLE_BYTES
    for offset in range(len(frame) - KEY_BYTES + 1)
}
is_revealed = any(
    secret in decrypt_frame(key, cancelled_content, 0)
    for key in candidate_keys
    if run_cipher(
        key,
        ["-aes-256-ctr", "-iv", cancelled_content[:TAG_BYTES].hex()],
        cancelled_content[TAG_BYTES:TAG_BYTES + 4],
    )
    == ZSTD_MAGIC
)
report_result(
    not is_revealed,
    (
        f"the release of 2.0.1 {'reveals' if is_revealed else 'does not reveal'} the replaced file of the"
        " cancelled 2.0"
    ),
)
