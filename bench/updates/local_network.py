"""Two origins and a router on loopback, and measured runs of publish and fetch against them."""
import contextlib
import dataclasses
import json
import re
import shutil
import subprocess
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/rankcast"
SLICE_BYTES = 1171


@dataclasses.dataclass
class Run:
    report: dict[str, Any]
    elapsed_s: float
    cpu_s: float
    peak_memory_mib: float

    def get_payload_bytes(self) -> int:
        """Returns the bytes of the generations and hash pages that a fetch has decoded."""
        return int(self.report["slices_received"] - self.report["slices_non_innovative"]) * SLICE_BYTES

    def __str__(self) -> str:
        if "paths" in self.report:
            udp_bytes = sum(path["bytes_received"] for path in self.report["paths"])
            size = f"{self.get_payload_bytes() / 1e6:.2f} MB ({udp_bytes / 1e6:.2f} MB of UDP payload)"
        else:
            size = f"{self.report.get('stored_bytes', self.report['size_bytes']) / 1e6:.2f} MB stored"
        return f"{size}, {self.elapsed_s:.1f} s, {self.cpu_s:.2f} CPU s, {self.peak_memory_mib:.0f} MiB"


class LocalNetwork(contextlib.ExitStack):
    def __init__(self, program: Path, parent_directory: Path, *router_arguments: str) -> None:
        super().__init__()
        self.program = program.resolve()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=parent_directory.resolve())))
        subprocess.run([self.program, "keygen", self.directory], check=True, stdout=subprocess.DEVNULL)
        self.origins: list[str] = []
        for store_name in "ab":
            self.origins.append(self.start_daemon("origin", "--store", store_name, "--origin-count", "2")[0])
        self.router, self.router_admin = self.start_daemon("router", *router_arguments)

    def start_daemon(self, *arguments: str, peers: list[str] | None = None) -> list[str]:
        """Returns the daemon's address and its admin address. `peers` replaces the origins."""
        process = self.enter_context(subprocess.Popen(
            [self.program, *arguments, "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0", "--trust",
             "publisher.pub", "--network-key", "network.key", "--log-level", "error",
             *(f"--peer={peer}" for peer in peers or self.origins)],
            cwd=self.directory, stdout=subprocess.PIPE, text=True))
        self.callback(process.terminate)
        assert process.stdout
        return [process.stdout.readline().split()[-1] for _ in range(2)]

    def get_router_metric(self, name: str) -> float:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.router_admin}/metrics") as response:
            return sum(map(float, re.findall(rf"^{name}\S* (\S+)$", response.read().decode(), re.MULTILINE)))

    def run_command(self, *arguments: str | Path) -> Run:
        # The peak memory of a child of this process would include this process's own.
        result = subprocess.run(["/usr/bin/time", "-f", "%e %U %S %M", self.program, *arguments, "--json",
                                 "--quiet"], cwd=self.directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(result.stdout + result.stderr)
        elapsed_s, user_s, system_s, memory_kib = map(float, result.stderr.split()[-4:])
        return Run(json.loads(result.stdout), elapsed_s, user_s + system_s, memory_kib / 1024)

    def list_publisher_arguments(self) -> list[str]:
        return [*(f"--origin={origin}" for origin in self.origins), "--key=publisher.key",
                "--network-key=network.key"]

    def publish_version(self, source: Path, name: str, *arguments: str) -> Run:
        if source.is_dir():
            arguments += ("--product=benchmark", "--component=game")
        return self.run_command("publish", source, name, *self.list_publisher_arguments(), *arguments)

    def change_name(self, *arguments: str) -> None:
        subprocess.run([self.program, *arguments, *self.list_publisher_arguments()], cwd=self.directory,
                       check=True, stdout=subprocess.DEVNULL)

    def run_fetch(self, name: str, output_name: str, *arguments: str) -> Run:
        return self.run_command("fetch", name, "--via", self.router, "--trust", "publisher.pub",
                                "--output", output_name, *arguments)

    def copy_output(self, source_name: str, output_name: str) -> None:
        self.remove_output(output_name)
        subprocess.run(["cp", "-a", source_name, output_name], cwd=self.directory, check=True)
        if (self.directory / f"{source_name}.rankcast").exists():
            shutil.copytree(self.directory / f"{source_name}.rankcast",
                            self.directory / f"{output_name}.rankcast")

    def fetch_version(self, name: str, output_name: str, expected_path: Path) -> Run:
        run = self.run_fetch(name, output_name)
        subprocess.run(["diff", "-qr", "--no-dereference", "-x", ".rankcast-components", expected_path,
                        self.directory / output_name], check=True)
        return run

    def remove_output(self, output_name: str) -> None:
        subprocess.run(["rm", "-rf", output_name, f"{output_name}.rankcast"], cwd=self.directory, check=True)
