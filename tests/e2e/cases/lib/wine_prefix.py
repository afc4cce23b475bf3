"""A private Wine installation for the tests of the Windows client."""

import fcntl
import shutil
import subprocess
import tempfile
from pathlib import Path


class WinePrefix:
    """`command_prefix` runs a Windows program in the installation at `directory`."""

    def __init__(self, directory):
        self.directory = Path(directory).absolute()
        # Without the overrides, Wine would offer to download a .NET run time and a browser engine.
        self.environment_command = [
            "env", "--unset=DISPLAY", f"WINEPREFIX={self.directory}", "WINEDEBUG=-all", "LC_ALL=C.UTF-8",
            "WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe="]
        # Debian's Wine has no preloader. A process fails to start if its randomized heap covers 0x7ffe0000,
        # the fixed address of Windows' shared user data. Some containers forbid this personality.
        setarch_command = ["setarch", "--addr-no-randomize"]
        if subprocess.run([*setarch_command, "true"], capture_output=True).returncode != 0:
            setarch_command = []
        self.command_prefix = [*self.environment_command, *setarch_command, "wine"]

    def create(self, template_directory):
        """Copies the installation at `template_directory`, which the first caller initializes."""
        with open(f"{template_directory}.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not template_directory.exists():
                initialize_template(template_directory)
        # The file "wineserver" names the socket of the server. The copies share the 700 MB of C:/windows.
        shutil.copytree(template_directory, self.directory, symlinks=True,
                        ignore=shutil.ignore_patterns("wineserver", "windows"))
        (self.directory / "drive_c/windows").symlink_to(template_directory / "drive_c/windows")
        self.start_server()

    def start_server(self):
        """Also starts Wine's services, which would otherwise keep the pipes of the first program open."""
        with tempfile.TemporaryFile("w+", errors="replace") as log:
            for command in ([*self.environment_command, "wineserver", "--persistent"],
                            [*self.command_prefix, "hostname.exe"]):
                exit_code = subprocess.run(command, stdout=log, stderr=log, timeout=300).returncode
                log.seek(0)
                assert exit_code == 0, f"{command} exited {exit_code}: {log.read()[-1000:]}"

    def stop_server(self):
        for option in ("--kill", "--wait"):
            subprocess.run([*self.environment_command, "wineserver", option], capture_output=True,
                           timeout=300)


def initialize_template(directory):
    prefix = WinePrefix(tempfile.mkdtemp(prefix=directory.name, dir=directory.parent))
    try:
        prefix.start_server()
    finally:
        prefix.stop_server()
    prefix.directory.rename(directory)
