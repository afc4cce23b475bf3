"""A web server for a mirror's directory, with byte ranges and faults."""
import contextlib
import http.server
import random
import re
from pathlib import Path

MIRROR_FAULTS = ["corrupt", "truncate", "refuse"]


class MirrorServer(http.server.ThreadingHTTPServer):
    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), MirrorHandler)
        self.directory = directory
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.mode = "normal"  # Or one of MIRROR_FAULTS.


class MirrorHandler(http.server.BaseHTTPRequestHandler):
    server: MirrorServer

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # Consoles cancel requests, and are killed.
            super().handle()

    def log_message(self, *arguments: object) -> None:
        pass

    def do_GET(self) -> None:
        mode = self.server.mode
        try:
            data = (self.server.directory / self.path.lstrip("/")).read_bytes()
        except FileNotFoundError:
            self.send_error(404)
            return
        if mode == "refuse":
            self.send_error(503)
            return
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        body = bytearray(data[int(match[1]):int(match[2]) + 1] if match else data)
        self.send_response(206 if match else 200)
        if match:
            self.send_header("Content-Range", f"bytes {match[1]}-{int(match[1]) + len(body) - 1}/{len(data)}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if mode == "corrupt" and body and random.random() < 0.5:
            body[random.randrange(len(body))] ^= 1
        self.wfile.write(body[:len(body) // 2] if mode == "truncate" else body)
