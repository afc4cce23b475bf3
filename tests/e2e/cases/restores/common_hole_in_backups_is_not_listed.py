"""Detects this fault: if the backups of all origins have the same hole in a content, and their verification
has not reached it, `recover-history` keeps the channel on that version and lists nothing. Fetches exit 3.

Promise: docs/recovery-guide.md: "Each name gets its latest change if an origin has the content of that.
Otherwise a channel gets its last target that has content".
Trigger: each backup has the records of 1.1 and of the channel change, but zeros in place of one generation,
as when it has copied the content during its upload. Slow reads stand for a large store.
Expected: the channel resolves to 1.0, or the command lists 1.1 as `lost`. With CONTROL=1, the reads are fast,
so the origins find the hole before the recovery.
It runs only with RANKCAST_MANUAL_CASES=1, because it depends on real time.
"""

import os
import threading
from pathlib import Path
from unittest import mock

from harness import build_preload_environment, report_result
from operations import IS_CONTROL
from recovery_support import RestoreStudio

LIVE, OLD, NEW = (f"/game/{label}" for label in ("live", "1.0", "1.1"))
HOLE_OFFSET, HOLE_BYTES = 8 << 20, 1 << 19
SLOW_READ_SOURCE = r"""
#include <dlfcn.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size_bytes, off_t offset) {
  ssize_t (*call)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  while (size_bytes > 100000 && access("slow-disk", F_OK) == 0) usleep(10000);
  return call(descriptor, buffer, size_bytes, offset);
}
"""

studio = RestoreStudio()
studio.publish_file(OLD)
studio.require_command("channel", "set", LIVE, OLD)
studio.publish_file(NEW, size_bytes=10_000_000)
studio.require_command("channel", "set", LIVE, NEW)
studio.back_up_stores()
for origin in studio.origins:
    paths = (path for path in (origin.directory / "backup").rglob("*") if path.is_file())
    with max(paths, key=os.path.getsize).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(HOLE_BYTES), HOLE_OFFSET)

if not IS_CONTROL:
    Path("slow-disk").touch()
with mock.patch.dict(os.environ, build_preload_environment(SLOW_READ_SOURCE)):
    studio.restore_stores()
# A recovery that waits for the verification ends after this delay.
timer = threading.Timer(5, lambda: Path("slow-disk").unlink(missing_ok=True))
timer.start()
outcomes = studio.recover_history()
timer.join()
target = studio.resolve_name(LIVE)
report_result(
    target in (OLD, NEW) or outcomes.get(NEW) == "lost",
    f"expected {LIVE} to resolve to a version, got {target}; the command listed {outcomes}",
)
