"""Mirrors, web servers, restricted prefixes and tokens, on top of harness.py."""

import hashlib
import http.server
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from harness import NETWORK_KEY_ARGUMENTS, create_network, require_condition, require_success, wait_until
from operations import run_rankcast, run_studio_command, start_fetch, start_rankcast, wait_until_ready

UNUSED_ADDRESS = "127.0.0.1:6999"


class MirrorRequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def send_body(self, status, body=b"", headers=None):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, str(value))
        self.end_headers()
        for offset in range(0, len(body), 4096):
            self.wfile.write(body[offset:offset + 4096])
            self.server.limit_rate(min(4096, len(body) - offset))

    def do_GET(self):
        self.server.requested_paths.append(self.path)
        if self.server.intercept_request(self):
            return
        path = self.server.directory / self.path.lstrip("/")
        if not path.is_file():
            self.send_body(404)
            return
        data = path.read_bytes()
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not match:
            self.send_body(200, data)
            return
        start, end = int(match[1]), min(int(match[2]) + 1, len(data))
        self.send_body(206, data[start:end], {"Content-Range": f"bytes {start}-{end - 1}/{len(data)}"})


class MirrorServer(http.server.ThreadingHTTPServer):
    """Serves `directory` with ranges. `bytes_per_second` limits all connections in sum. str() is the URL."""

    request_queue_size = 128

    def __init__(self, directory="mirror", bytes_per_second=None, host="127.0.0.1"):
        super().__init__((host, 0), MirrorRequestHandler)
        self.directory, self.bytes_per_second = Path(directory), bytes_per_second
        self.requested_paths, self.rate_lock, self.next_send_time = [], threading.Lock(), 0
        self.intercept_request = lambda handler: False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __str__(self):
        return "http://{}:{}".format(*self.server_address)

    def handle_error(self, request, client_address):
        pass  # A console closes the connection of a cancelled request.

    def limit_rate(self, size_bytes):
        if not self.bytes_per_second:
            return
        with self.rate_lock:
            self.next_send_time = (
                max(self.next_send_time, time.monotonic()) + size_bytes / self.bytes_per_second
            )
            delay_s = self.next_send_time - time.monotonic()
        time.sleep(max(delay_s, 0))


def find_tool(binary, relative_path):
    """Returns a program of the build's `tools` directory, or else its name for a search of PATH."""
    path = binary.parent.parent / "tools" / relative_path
    return path if path.exists() else Path(relative_path).name


def start_nginx(binary, label, http_block):
    directory = Path(label).absolute()
    directory.mkdir(exist_ok=True)
    temporary_paths = "".join(
        f"{module}_temp_path {directory}/{module};"
        for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {directory}/pid; events {{ worker_connections 1000;"
        f" }}http {{ access_log {directory}/access.log; {temporary_paths} {http_block} }}"
    )
    process = subprocess.Popen(
        [find_tool(binary, "usr/sbin/nginx"), "-e", directory / "error.log", "-c", directory / "nginx.conf"]
    )
    require_condition(wait_until((directory / "pid").exists, 10), "nginx did not start")
    return process


def get_record_path(name, directory="mirror"):
    return Path(directory, "names", hashlib.sha256(name.encode()).hexdigest())


class MirroredNetwork:
    """Two origins and a router. `key_prefixes` maps other key directories to a restricted prefix or None."""

    def __init__(self, key_prefixes=None, origin_count=2, **options):
        self.network = create_network(**options)
        self.binary = self.network.binary
        self.key_directories = ["keys", *(key_prefixes or {})]
        for directory, prefix in (key_prefixes or {}).items():
            self.run_offline_command(
                "keygen", directory, *NETWORK_KEY_ARGUMENTS, *(["--restrict", prefix] if prefix else [])
            )
        self.settings = {"trust": [f"{directory}/publisher.pub" for directory in self.key_directories]}
        self.origins = self.network.start_origins(origin_count, self.settings)
        self.router = self.network.start_router("edge", self.origins, self.settings)
        wait_until_ready(*self.origins, self.router)

    def run_offline_command(self, *arguments):
        return subprocess.run(
            [self.binary, *map(str, arguments)], check=True, capture_output=True, text=True
        ).stdout

    def run_command(self, *arguments, **options):
        return run_studio_command(self.binary, self.origins, *arguments, **{"timeout_s": 20, **options})

    def require_command(self, *arguments, **options):
        return require_success(self.run_command(*arguments, **options))

    def start_mirror(self, *arguments, directory="mirror", key_directories=None, origins=None):
        return start_rankcast(
            self.binary,
            "mirror",
            directory,
            *arguments,
            *NETWORK_KEY_ARGUMENTS,
            *(f"--origin={origin}" for origin in origins or self.origins),
            *(f"--trust={name}/publisher.pub" for name in key_directories or self.key_directories),
        )

    def run_mirror(self, *arguments, **options):
        return self.start_mirror(*arguments, **options).wait_for_exit()

    def start_fetch(self, name, paths, output, *arguments, **options):
        options.setdefault("key_directories", self.key_directories)
        return start_fetch(self.binary, paths, name, output, *arguments, **options)

    def run_fetch(self, *arguments, **options):
        return self.start_fetch(*arguments, **options).wait_for_exit()

    def run_console_command(self, *arguments):
        return run_rankcast(
            self.binary, *arguments, *(f"--trust={name}/publisher.pub" for name in self.key_directories)
        )

    def issue_token(self, key_directory, prefix, lifetime_s=3600, label="console"):
        """Replaces the token of the console `label`, and returns the arguments that present it."""
        if not Path(f"{label}.key").exists():
            Path(f"{label}.pub").write_text(self.run_offline_command("token", "keygen", f"{label}.key"))
        Path(f"{label}.new").write_text(
            self.run_offline_command(
                "token",
                "issue",
                prefix,
                "--issuer-key",
                f"{key_directory}/issuer.key",
                "--console",
                Path(f"{label}.pub").read_text().strip(),
                "--lifetime",
                lifetime_s,
            )
        )
        os.replace(f"{label}.new", f"{label}.token")
        return ["--token", f"{label}.token", "--console-key", f"{label}.key"]
