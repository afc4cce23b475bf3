"""Web servers, DNS, certificates and a system suspend, on top of connectors.py."""

import asyncio
import contextlib
import http.server
import mmap
import os
import signal
import socket
import ssl
import struct
import subprocess
import threading
import time
from pathlib import Path

from connectors import MirroredNetwork, MirrorRequestHandler, MirrorServer
from harness import (
    build_preload_environment,
    hash_file,
    mount_hosts_file,
    require_success,
    require_trigger,
    run_tool,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
VERSION_NAME = "/game/1.0"
MIRROR_HOST = "cdn.example"
OUTPUT = Path("output")


class MirroredFile(MirroredNetwork):
    """Publishes one file as VERSION_NAME, and exports it to the directory `mirror`."""

    def __init__(self, size_bytes=1_000_000, mirror_arguments=(), **options):
        super().__init__(**options)
        for name in [
            name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("SSL_CERT_")
        ]:
            del os.environ[name]
        self.source = self.network.create_source(size_bytes)
        self.require_command("publish", self.source, VERSION_NAME)
        require_success(self.run_mirror(*mirror_arguments))

    def fetch_file(self, path, *arguments, **options):
        return self.run_fetch(VERSION_NAME, [path], OUTPUT, *arguments, **options)

    def is_installed(self):
        return hash_file(OUTPUT) == hash_file(self.source)


class BoundMirrorServer(MirrorServer):
    """A MirrorServer on an IPv4 or IPv6 address and port. `certificate`, a pair of paths, enables TLS."""

    def __init__(self, host, port, bytes_per_second=None, certificate=None):
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        http.server.ThreadingHTTPServer.__init__(self, (host, port), MirrorRequestHandler)
        self.directory, self.bytes_per_second = Path("mirror"), bytes_per_second
        self.requested_paths, self.rate_lock, self.next_send_time = [], threading.Lock(), 0
        self.intercept_request = lambda handler: False
        if certificate:
            self.socket = make_server_context(certificate).wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_bind(self):
        self.socket.bind(self.server_address)  # The base class would look the address up.


def add_host_addresses(host):
    """Gives `host` two loopback addresses, and returns them in the resolver's order."""
    mount_hosts_file(f"127.0.0.2 {host}\n127.0.0.3 {host}\n")
    Path("host.conf").write_text("multi on\n")
    os.environ["RESOLV_HOST_CONF"] = os.path.abspath("host.conf")
    return [line.split()[0] for line in run_tool(f"getent ahosts {host}").splitlines() if "STREAM" in line]


def make_server_context(certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*certificate)
    return context


def create_certificate(label, subject_names):
    """Returns the paths of a self-signed certificate and of its key."""
    paths = Path(f"{label}.crt").absolute(), Path(f"{label}.key").absolute()
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            f"/CN={label}",
            "-addext",
            f"subjectAltName={subject_names}",
            "-out",
            paths[0],
            "-keyout",
            paths[1],
        ],
        check=True,
        capture_output=True,
    )
    return paths


def mount_system_certificates(*certificate_paths):
    """Makes these the only certificate authorities of the system, in the case's mount namespace."""
    directory = Path("system-certificates")
    directory.mkdir()
    for path in certificate_paths:
        (directory / path.name).write_text(path.read_text())
    subprocess.run(["openssl", "rehash", directory], check=True, capture_output=True)
    (directory / "ca-certificates.crt").write_text("".join(path.read_text() for path in certificate_paths))
    run_tool(f"mount --no-mtab --bind {directory} /etc/ssl/certs")


def send_status(status, headers=None, body=b"unavailable\n"):
    """Returns an `intercept_request` that answers every request with `status`."""

    def intercept_request(handler):
        handler.send_body(status, body, headers)
        return True

    return intercept_request


def parse_range(handler):
    """Returns the start and the exclusive end of the request's range, or None."""
    if "Range" not in handler.headers:
        return None
    start, last = handler.headers["Range"].removeprefix("bytes=").split("-")
    return int(start), int(last) + 1


def send_range(handler, start, end):
    data = (handler.server.directory / handler.path.lstrip("/").split("?")[0]).read_bytes()
    end = min(end, len(data))
    handler.send_body(206, data[start:end], {"Content-Range": f"bytes {start}-{end - 1}/{len(data)}"})


class DnsServer:
    """The only name server of the case. It answers each A query with `address` and a TTL of 1 s."""

    def __init__(self, address, drops_aaaa_queries=False):
        self.address, self.drops_aaaa_queries, self.query_times = address, drops_aaaa_queries, []
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.53", 53))
        for name, text in {
            "resolv.conf": "nameserver 127.0.0.53\n",
            "nsswitch.conf": "hosts: files dns\n",
        }.items():
            Path(name).write_text(text)
            run_tool(f"mount --no-mtab --bind {name} /etc/{name}")
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, client_address = self.socket.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            is_a_query = question[-4:-2] == b"\0\1"
            if not is_a_query and self.drops_aaaa_queries:
                continue
            self.query_times.append(time.monotonic())
            answer = (
                struct.pack("!HHHIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(self.address)
                if is_a_query
                else b""
            )
            self.socket.sendto(
                query[:2] + struct.pack("!5H", 0x8180, 1, is_a_query, 0, 0) + question + answer,
                client_address,
            )


def start_proxy(host, port, certificate=None, status=200, target_address=None):
    """Starts an HTTP proxy that answers CONNECT with `status`, and returns the list of the requested targets.

    Each tunnel leads to `target_address`, or else to the requested port on 127.0.0.1.
    """
    targets = []

    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()

    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            targets.append(target)
            if status != 200:
                writer.write(
                    f"HTTP/1.1 {status} Refused\r\nContent-Length: 0\r\nConnection: close\r\n\r\n".encode()
                )
                return
            target_reader, target_writer = await asyncio.open_connection(
                *(target_address or ("127.0.0.1", int(target.rpartition(":")[2])))
            )
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    loop = asyncio.new_event_loop()
    loop.run_until_complete(
        asyncio.start_server(
            handle_connection, host, port, ssl=certificate and make_server_context(certificate)
        )
    )
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return targets


SUSPEND_SOURCE = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const volatile int64_t* suspended_s;

__attribute__((constructor)) static void map_suspended_time(void) {
  suspended_s =
      mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED_TIME_PATH"), O_RDONLY | O_CLOEXEC), 0);
}

static int64_t get_offset_s(clockid_t clock_id) {
  const int is_monotonic =
      clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_COARSE || clock_id == CLOCK_MONOTONIC_RAW;
  return is_monotonic && suspended_s ? *suspended_s:0;
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  static int (*call)(clockid_t, struct timespec*);
  if (!call) call = dlsym(RTLD_NEXT, "clock_gettime");
  const int64_t offset_s = get_offset_s(clock_id);
  const int result = call(clock_id, time);
  if (result == 0) time->tv_sec -= offset_s;
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                           const struct timespec* deadline) {
  int (*call)(pthread_cond_t*, pthread_mutex_t*, clockid_t, const struct timespec*) =
      dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  const struct timespec kernel_deadline = {deadline->tv_sec + get_offset_s(clock_id), deadline->tv_nsec};
  return call(condition, mutex, clock_id, &kernel_deadline);
}
"""


class SystemSuspend:
    """Stops a process as a system suspend does: only CLOCK_MONOTONIC omits the time.

    The process needs `environment`.
    """

    def __init__(self):
        os.setsid()  # A process group with a stopped member gets SIGHUP when it is orphaned.
        path = Path("suspended-time").absolute()
        path.write_bytes(bytes(8))
        with path.open("r+b") as file:
            self.suspended_s = mmap.mmap(file.fileno(), 8)
        self.environment = {**build_preload_environment(SUSPEND_SOURCE), "SUSPENDED_TIME_PATH": str(path)}

    def suspend_process(self, process):
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        self.start_time = time.monotonic()

    def resume_process(self, process, duration_s, counts_duration=False):
        """Resumes `duration_s` after the suspend. With `counts_duration`, CLOCK_MONOTONIC advances too."""
        time.sleep(max(0, self.start_time + duration_s - time.monotonic()))
        if not counts_duration:
            self.suspended_s[:] = struct.pack("q", int(time.monotonic() - self.start_time))
        process.send_signal(signal.SIGCONT)


def get_libcurl_environment(variable_name):
    """Returns the environment that loads the libcurl.so.4 in the directory that the variable names."""
    require_trigger(variable_name in os.environ, f"set {variable_name} to the directory of that libcurl.so.4")
    return {"LD_LIBRARY_PATH": os.environ[variable_name]}
