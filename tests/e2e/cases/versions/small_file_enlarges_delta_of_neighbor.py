"""Detects this fault: a changed small file multiplies the update size of the large file that precedes it.

Trigger: a version adds a constant to one field in each record of `game.bin`, and changes one byte of
`game.cfg`, which is the next path. One match covers both files, and all of it is encoded as exact copies.

Expected: the changed byte of `game.cfg` adds less than 10 kB to the update. With CONTROL=1, the small file
is `version.cfg`, so an unchanged file separates the two.
"""

import random
import struct

from harness import report_result, require_condition, require_success
from operations import read_tree
from studio import IS_CONTROL, Studio, generate_bytes, get_name

RECORD_COUNT = 120_000
SMALL_PATH = "version.cfg" if IS_CONTROL else "game.cfg"


def make_files(field_shift, build_number):
    generator = random.Random(1)
    records = [generator.randbytes(28) + struct.pack("<I", generator.getrandbits(16) + field_shift)
               for _ in range(RECORD_COUNT)]
    return {"game.bin": b"".join(records), "music.pak": generate_bytes(2),
            SMALL_PATH: b"# Starfall build configuration\nbuild=%d\n" % build_number}


def measure_update_bytes(label, files):
    publish = studio.publish_tree(label, files, "--base", get_name("1.0"))
    require_success(studio.fetch_name(get_name("1.0"), f"game-{label}"))
    require_success(studio.fetch_name(get_name(label), f"game-{label}"))
    require_condition(read_tree(f"game-{label}") == files, f"the output differs from version {label}")
    return publish.result["update_bytes"]


studio = Studio(origin_count=2)
studio.publish_tree("1.0", make_files(0, 0))
reference_bytes = measure_update_bytes("1.1", make_files(64, 0))
update_bytes = measure_update_bytes("1.2", make_files(64, 1))
report_result(update_bytes < reference_bytes + 10_000,
              f"expected an update of about {reference_bytes} bytes, got {update_bytes}")
