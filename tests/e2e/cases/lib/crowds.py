"""Runs a crowd of `rankcast fetch` processes, and records their progress lines."""

import json
import os
import re
import resource
import selectors
import subprocess
import threading
import time
from pathlib import Path

from harness import NAME, NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, require_condition, wait_until
from operations import run_rankcast

DURATION_UNITS_S = {"h": 3600, "min": 60, "s": 1, "ms": 0.001}
IP_BYTES_PER_CONTENT_BYTE = 1.06
WAIT_TEXT = "expected start"


def parse_duration(text):
    parts = re.findall(r"([\d.]+) ?(h|min|ms|s)\b", text)
    return sum(float(value) * DURATION_UNITS_S[unit] for value, unit in parts)


class Console:
    """One fetch. `lines` has pairs of the crowd's time in seconds and a line of stderr."""

    def __init__(self, process, output, start_s, label):
        self.process, self.output, self.start_s, self.label = process, output, start_s, label
        self.lines, self.partial_line, self.end_s, self.result = [], b"", None, {}

    @property
    def exit_code(self):
        return None if self.end_s is None else self.process.returncode

    @property
    def elapsed_s(self):
        return None if self.end_s is None else self.end_s - self.start_s

    def is_running(self):
        return self.end_s is None

    def is_waiting(self):
        """The progress line changes at once when a wait for a turn begins or ends."""
        return self.is_running() and bool(self.lines) and WAIT_TEXT in self.lines[-1][1]

    def format_error(self):
        text = " ".join(line.strip() for _, line in self.lines)
        return text.partition("error: ")[2].replace(f"{os.getcwd()}/", "")


class Crowd:
    def __init__(self, network):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.network, self.consoles, self.start_time = network, [], time.monotonic()
        self.selector = selectors.EpollSelector()
        threading.Thread(target=self.read_lines, daemon=True).start()

    def get_time(self):
        return time.monotonic() - self.start_time

    def start_console(self, name, paths, *arguments, label="", binary=None, output=None, prefix=""):
        index = len(self.consoles)
        output = Path(output or f"console{index}/output")
        output.parent.mkdir(exist_ok=True)
        process = subprocess.Popen(
            [
                *prefix.split(),
                binary or self.network.binary,
                "fetch",
                name,
                *TRUST_ARGUMENTS,
                "--json",
                "--output",
                output,
                *(f"--via={path}" for path in paths),
                *map(str, arguments),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env={**os.environ, "XDG_CACHE_HOME": str(output.parent.absolute())},
        )
        console = Console(process, output, self.get_time(), label)
        self.consoles.append(console)
        self.selector.register(process.stderr, selectors.EVENT_READ, console)
        return console

    def read_lines(self):
        while True:
            for key, _ in self.selector.select(0.1):
                console, data = key.data, os.read(key.fd, 65536)
                *lines, console.partial_line = (console.partial_line + data).split(b"\n")
                console.lines += [(self.get_time(), line.decode()) for line in lines]
                if not data:
                    self.selector.unregister(key.fileobj)
                    console.result = json.loads(console.process.stdout.read() or "{}")
                    console.process.wait()
                    console.process.stdout.close()
                    console.process.stderr.close()
                    console.end_s = self.get_time()

    def list_running_consoles(self):
        return [console for console in self.consoles if console.is_running()]

    def list_waiting_consoles(self):
        return [console for console in self.consoles if console.is_waiting()]

    def require_waiting_consoles(self, count, timeout_s=30):
        require_condition(
            wait_until(lambda: len(self.list_waiting_consoles()) >= count, timeout_s),
            f"fewer than {count} consoles wait for their turn after {timeout_s} s",
        )


def get_rollout(network, name, router):
    command = run_rankcast(network.binary, "rollout", name, "--via", router, *NETWORK_KEY_ARGUMENTS)
    require_condition(command.exit_code == 0, f"rollout: {command.format_outcome()}")
    return command.result


def fetch_beside_shared_link(network, router_settings, own_link_options, binary=None):
    """Fetches 10 MB over a link of its own while 40 consoles fill another link of the same router.

    The router has no limit. Returns whether the fetch took at most twice its link's time, and a figure.
    """
    size_bytes, own_link_mbps = 10_000_000, 8
    origins = network.start_origins(2)
    router = network.start_router("edge", origins, router_settings)
    network.publish_content(size_bytes, origins)
    shared_link = network.add_link(router, 60, 20)
    own_link = network.add_link(router, own_link_mbps, 20, **own_link_options)
    crowd = Crowd(network)
    for _ in range(40):
        crowd.start_console(NAME, [shared_link])
    time.sleep(8)
    console = crowd.start_console(NAME, [own_link], binary=binary)
    link_time_s = IP_BYTES_PER_CONTENT_BYTE * 8 * size_bytes / (own_link_mbps * 1e6)
    wait_until(lambda: not console.is_running(), 5 * link_time_s)
    require_condition(not any(other.exit_code for other in crowd.consoles), "a fetch has failed")
    elapsed_s = console.elapsed_s or crowd.get_time() - console.start_s
    wait_s = sum(
        end[0] - start[0] for start, end in zip(console.lines, console.lines[1:]) if WAIT_TEXT in start[1]
    )
    return (
        elapsed_s <= 2 * link_time_s,
        (
            f"the fetch {'was unfinished after' if console.is_running() else 'took'} {elapsed_s:.1f} s, and"
            f" waited for {wait_s:.0f} s of that; its link needs {link_time_s:.1f} s"
        ),
    )
