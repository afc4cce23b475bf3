"""Runs the Windows client under Wine, with a private prefix in the case's directory."""

import os
import subprocess
import time
from pathlib import Path

from client_library import get_build_directory
from harness import TRUST_ARGUMENTS, Command, require_condition
from wine_prefix import WinePrefix


class WindowsClient:
    """Needs wine and the result of `scripts/cross-build windows-x86_64`, beside the build directory."""

    def __init__(self):
        self.directory = get_build_directory().parent / "build-windows-x86_64"
        require_condition(
            (self.directory / "bin/rankcast.exe").exists(), "run scripts/cross-build windows-x86_64"
        )
        self.prefix = WinePrefix("wine")
        self.prefix.create()

    def start_program(self, program, *arguments, **options):
        return subprocess.Popen(
            [*self.prefix.command_prefix, program, *map(str, arguments)],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            **options,
        )

    def start_command(self, kind, *arguments, **options):
        return Command(
            kind,
            self.start_program(self.directory / "bin/rankcast.exe", kind, *arguments, "--json", **options),
            time.monotonic(),
        )

    def run_command(self, kind, *arguments, **options):
        return self.start_command(kind, *arguments, **options).wait_for_exit(60)

    def fetch_name(self, name, router, output, *arguments):
        return self.run_command(
            "fetch",
            name,
            "--via",
            router,
            "--quiet",
            "--timeout",
            8,
            *TRUST_ARGUMENTS,
            "--output",
            output,
            *arguments,
        )

    def compile_program(self, name, source):
        """Compiles the C code in `source` against librankcast.dll, which it copies beside the program."""
        library = Path("librankcast.dll")
        if not library.exists():
            library.write_bytes((self.directory / "bin" / library).read_bytes())
        subprocess.run(
            [
                "x86_64-w64-mingw32-gcc-posix",
                f"-I{self.directory.parent}/include",
                "-xc",
                "-",
                "-xnone",
                library,
                "-o",
                f"{name}.exe",
            ],
            input=source,
            text=True,
            check=True,
        )
        return os.path.abspath(f"{name}.exe")
