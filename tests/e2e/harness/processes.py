"""Foreground commands, background processes and daemons."""
import json
import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = Path(os.environ.get("RANKCAST_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()
RANKCAST = BUILD_DIRECTORY / "bin" / "rankcast"

PORTABLE_RECORDS_NAME = ".rankcast-components"
DIFF_COMMAND = ("diff", "-r", "-x", PORTABLE_RECORDS_NAME)

# Detects hangs. It is not a speed requirement.
TIMEOUT_S = 300


def wait_until(predicate, description, timeout_s=TIMEOUT_S):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: expected {description}"
        time.sleep(0.02)
    return result


def run_command(*arguments, expected_code=0, timeout_s=TIMEOUT_S, **options):
    """Runs a command to completion, checks its exit code, and returns the CompletedProcess."""
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, errors="replace",
                            timeout=timeout_s, **options)
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result


def run_rankcast(*arguments, expected_code=0, **options):
    return run_command(RANKCAST, *arguments, expected_code=expected_code, **options)


def has_sanitizer(name_pattern="[at]san"):
    """A sanitizer's shadow memory and quarantine make memory sizes and limits meaningless."""
    return bool(re.search(f"lib{name_pattern}", run_command("ldd", RANKCAST).stdout))


def is_process_running(process_id):
    """Returns whether the process exists and is not a zombie."""
    try:
        return ") Z " not in Path(f"/proc/{process_id}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


class Process:
    """A background process. Its output goes to the files `output_stem`.stdout and `output_stem`.stderr."""

    def __init__(self, arguments, output_stem):
        self.arguments = list(map(str, arguments))
        self._stdout_path = Path(f"{output_stem}.stdout")
        self._stderr_path = Path(f"{output_stem}.stderr")
        self._spawn()

    def _spawn(self):
        with self._stdout_path.open("w") as stdout, self._stderr_path.open("a") as stderr:
            self.popen = subprocess.Popen(self.arguments, stdin=subprocess.DEVNULL, stdout=stdout,
                                          stderr=stderr)

    def read_stdout(self):
        return self._stdout_path.read_text(errors="replace")

    def read_stderr(self):
        return self._stderr_path.read_text(errors="replace")

    def read_peak_memory_bytes(self):
        status = Path(f"/proc/{self.popen.pid}/status").read_text()
        return 1024 * int(re.search(r"VmHWM:\s+(\d+) kB", status)[1])

    def is_running(self):
        return self.popen.poll() is None

    def send_signal(self, signal_number):
        self.popen.send_signal(signal_number)

    def wait_for_exit(self, expected_code=0):
        assert self.popen.wait(TIMEOUT_S) == expected_code, self.read_stderr()

    def terminate(self):
        """Sends SIGTERM and expects exit code 0."""
        self.popen.terminate()
        self.wait_for_exit()

    def kill(self):
        self.popen.kill()
        self.popen.wait(TIMEOUT_S)


class Daemon(Process):
    """A router or an origin. wait_until_ready() sets `address` and `admin_address`."""

    def wait_until_ready(self):
        wait_until(lambda: self.read_stdout() or not self.is_running(), "the daemon to print its address")
        match = re.fullmatch(r"listening on (\S+)\n(?:admin on (\S+)\n)?", self.read_stdout())
        assert match, self.read_stderr()
        self.address, self.admin_address = match.groups()
        self.port = int(self.address.rpartition(":")[2])

    def restart(self):
        """Starts the daemon again on the same address, after kill() or terminate()."""
        self.arguments[self.arguments.index("--listen") + 1] = self.address
        self._spawn()
        self.wait_until_ready()

    def reload_config(self):
        """Sends SIGHUP, and returns what the daemon logs in response."""
        offset = len(self.read_stderr())
        self.send_signal(signal.SIGHUP)
        wait_until(lambda: re.search(": reload(ed| failed)", self.read_stderr()[offset:]), "a reload")
        return self.read_stderr()[offset:]

    def request_admin(self, path, method="GET"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        request = urllib.request.Request(f"http://{self.admin_address}{path}", method=method)
        with opener.open(request, timeout=TIMEOUT_S) as response:
            return response.read().decode()

    def is_ready(self):
        try:
            return self.request_admin("/readyz") == "ok\n"
        except urllib.error.HTTPError as error:
            assert error.code == 503
            return False

    def get_status(self):
        return json.loads(self.request_admin("/status"))

    def get_metric(self, name, /, **labels):
        """Returns the sum of the samples of `name` that have `labels`."""
        samples = re.findall(rf"^{name}({{.*}})? (\S+)$", self.request_admin("/metrics"), re.MULTILINE)
        values = [float(value) for label_text, value in samples
                  if all(f'{key}="{label}"' in label_text for key, label in labels.items())]
        assert values, f"no sample of {name} has the labels {labels}"
        return sum(values)
