"""Packet captures, decoded by tshark with the project's dissector."""
import subprocess

from .processes import SOURCE_DIRECTORY, TIMEOUT_S, Process

DISSECTOR_PATH = SOURCE_DIRECTORY / "deploy" / "wireshark" / "rankcast.lua"


class Capture(Process):
    def __init__(self, arguments, output_stem):
        self.path = output_stem.with_suffix(".stdout")
        super().__init__([*arguments, "-w", "-"], output_stem)

    def read_fields(self, *names, display_filter="udp"):
        """Returns one row per datagram captured so far, with a list of values for each field name."""
        arguments = ["tshark", "-n", "-r", self.path, "-X", f"lua_script:{DISSECTOR_PATH}",
                     "-o", "udp.try_heuristic_first:TRUE", "-Y", display_filter, "-T", "fields"]
        result = subprocess.run(arguments + [f"-e{name}" for name in names], capture_output=True, text=True,
                                timeout=TIMEOUT_S)
        assert result.returncode == 0 or "cut short" in result.stderr, result.stderr
        return [[column.split(",") if column else [] for column in line.split("\t")]
                for line in result.stdout.splitlines()]
