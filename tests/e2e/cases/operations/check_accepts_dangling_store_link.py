"""Detects this fault: `--check` accepts a directory that is a link without a target, and the start exits 6.

Trigger: `store` is a symbolic link into a disk that is not mounted.

Expected: the check exits as the start does, or warns of the store. With CONTROL=1, the target exists.
"""

import os
import subprocess

from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, create_network, report_result
from operations import IS_CONTROL

network = create_network()
os.makedirs("disk/store" if IS_CONTROL else "disk")
os.symlink("disk/store", "store")
arguments = [network.binary, "origin", "--listen", "127.0.0.1:0", "--store", "store"]
arguments += [*TRUST_ARGUMENTS, *NETWORK_KEY_ARGUMENTS]
check = subprocess.run([*arguments, "--check"], capture_output=True, text=True)
origin = subprocess.Popen(arguments, stdout=subprocess.PIPE)
if origin.stdout.readline():
    origin.terminate()
has_warning = "store" in check.stderr
report_result(
    check.returncode == origin.wait() or has_warning,
    f"expected equal exit codes or a warning, got {check.returncode} from the check,"
    f" {origin.returncode} from the start and {'a' if has_warning else 'no'} warning",
)
