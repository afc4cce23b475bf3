"""Detects this fault: `recover-history --allow-missing-origins` fails while the missing origin is among its
`--origin` options, as it is in the guide's command, and advises to repeat the same command.

Promise: docs/recovery-guide.md: "`--allow-missing-origins` lets a majority recover".
Trigger: two of three origins are restored, and the third is down. The command names all three.
Expected: the command exits 0, or its error says to omit that `--origin`. With CONTROL=1, it names only the
two.
"""

from harness import report_result
from operations import IS_CONTROL, stop_daemon
from recovery_support import RestoreStudio

studio = RestoreStudio()
studio.publish_file("/game/1.0")
studio.back_up_stores()
missing_origin = studio.origins.pop()
stop_daemon(missing_origin)
studio.restore_stores()
named_origins = studio.origins if IS_CONTROL else [*studio.origins, missing_origin]
command = studio.run_command(
    "recover-history", "--allow-missing-origins", origins=named_origins, timeout_s=10
)
report_result(
    command.exit_code == 0 or "--origin" in command.stderr,
    (
        "expected exit 0 or advice on --origin, got exit"
        f" {command.exit_code} ({' '.join(command.stderr.split())[-200:]})"
    ),
)
