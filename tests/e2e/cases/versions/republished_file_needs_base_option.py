"""Detects this fault: a single file that was published with --base cannot be published again without
--base.

Expected: exit 0 with the same content ID, as for a directory. With CONTROL=1, the repeated command still
names the unpublished base.
"""

from pathlib import Path

from harness import report_result
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(origin_count=2)
Path("patch-1.bin").write_bytes(generate_bytes(1, 300_000))
Path("patch-2.bin").write_bytes(generate_bytes(1, 300_000) + generate_bytes(2))
base_arguments = ["--base", get_name("patch-1")]
studio.require_command("publish", "patch-1.bin", get_name("patch-1"))
content_id = studio.require_command("publish", "patch-2.bin", get_name("patch-2"), *base_arguments).result[
    "content_id"
]
studio.require_command("unpublish", get_name("patch-1"))

repeat = studio.run_command(
    "publish", "patch-2.bin", get_name("patch-2"), *(base_arguments if IS_CONTROL else [])
)
report_result(
    repeat.exit_code == 0 and repeat.result["content_id"] == content_id,
    f"the repeated publish of the same file gave {repeat.format_outcome()[:170]}",
)
