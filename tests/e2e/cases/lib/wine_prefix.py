"""A private Wine installation for the tests of the Windows client."""

import shutil
import subprocess
import tempfile
from pathlib import Path

INITIALIZATION_ATTEMPT_COUNT = 3


class WinePrefix:
    """`command_prefix` runs a Windows program in the installation at `directory`, which must not exist."""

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

    def create(self):
        """Starts the server and initializes the prefix. No program under test runs here."""
        for _ in range(INITIALIZATION_ATTEMPT_COUNT):
            self.directory.mkdir()
            # The background processes must not inherit a pipe.
            with tempfile.TemporaryFile("w+", errors="replace") as log:
                try:
                    for command in ([*self.environment_command, "wineserver", "--persistent"],
                                    [*self.command_prefix, "wineboot", "--init"]):
                        subprocess.run(command, stdout=log, stderr=log, check=True, timeout=300)
                    return
                except subprocess.SubprocessError as error:
                    log.seek(0)
                    message = f"Wine initialization failed: {log.read()[-1000:]!r}: {error}"
                    print(message)
            self.remove()
        raise RuntimeError(message)

    def remove(self):
        for option in ("--kill", "--wait"):
            subprocess.run([*self.environment_command, "wineserver", option], capture_output=True,
                           timeout=300)
        shutil.rmtree(self.directory)
