"""The Queue, token callbacks and mirrors, for cases that call the C API of librankcast."""

import ctypes
import os
import subprocess
import time
from ctypes import POINTER, byref, c_bool, c_char, c_char_p, c_double, c_int, c_uint64, c_void_p
from pathlib import Path

from client_library import (
    OK,
    RUNNING,
    Fetch,
    Options,
    get_error_message,
    load_client_library,
    make_string_list,
)
from harness import (
    NETWORK_KEY_ARGUMENTS,
    TRUST_ARGUMENTS,
    ClientNamespace,
    require_condition,
    require_success,
    wait_until,
)

NOT_ENTITLED = 10
PATH_BUDGET_EXHAUSTED = 4
GENERATION_BYTES = 1 << 18
RESTRICTED_PREFIX = "/cilverne/paid"
RESTRICTED_KEY_PATH = "paid/publisher.pub"

TokenCallback = ctypes.CFUNCTYPE(c_bool, c_void_p, c_char_p, POINTER(c_char))


class ExtendedOptions(ctypes.Structure):
    """rankcast_options of release 0.5.0."""

    _fields_ = [
        *Options._fields_[: [name for name, _ in Options._fields_].index("path_labels") + 1],
        ("keeps_later_version", c_bool),
        ("trusts_unchanged_files", c_bool),
        ("priority", c_int),
        ("queue", c_void_p),
        ("get_token", TokenCallback),
        ("console_key", c_char_p),
        ("proxy", c_char_p),
    ]


class Queue:
    def __init__(self, rate_limit_bps=0):
        self.library, self.handle = load_client_library(), c_void_p()
        require_condition(
            self.library.rankcast_create_queue(byref(self.handle)) == OK, "cannot create a queue"
        )
        self.set_rate_limit(rate_limit_bps)

    def set_rate_limit(self, rate_limit_bps):
        """0 removes the limit."""
        status = self.library.rankcast_set_queue_rate_limit(self.handle, c_double(rate_limit_bps))
        require_condition(status == OK, f"rankcast_set_queue_rate_limit returned {status}")


class LauncherFetch(Fetch):
    """A Fetch with the options of release 0.5.0. get_token(console_public_key) returns a token or None."""

    def __init__(
        self,
        name,
        paths,
        output=None,
        client=None,
        queue=None,
        get_token=None,
        keys=("keys/publisher.pub",),
        timeout_s=8,
        **fields,
    ):
        self.library, self.handle = load_client_library(), c_void_p()
        self.library.rankcast_is_fetch_queued.restype = c_bool
        self.options = ExtendedOptions(
            struct_size=ctypes.sizeof(ExtendedOptions),
            name=name.encode(),
            output_path=output and str(output).encode(),
            paths=make_string_list(paths),
            trusted_key_files=make_string_list(keys),
            timeout_s=timeout_s,
            queue=queue and queue.handle,
            **fields,
        )
        if get_token:

            def write_token(_, console_public_key, buffer):
                token = get_token(console_public_key.decode())
                text = (token or "the login service is unavailable").encode() + b"\0"
                ctypes.memmove(buffer, text, len(text))
                return token is not None

            self.options.get_token = TokenCallback(write_token)
        arguments = byref(self.options), byref(self.handle)
        status = (
            self.library.rankcast_start_client_fetch(client, *arguments)
            if client
            else self.library.rankcast_start_fetch(*arguments)
        )
        self.status, self.message = (RUNNING, "") if status == OK else (status, get_error_message())

    def is_queued(self):
        return self.library.rankcast_is_fetch_queued(self.handle)

    def set_priority(self, priority):
        return self.library.rankcast_set_priority(self.handle, priority)

    def get_mirror_bytes(self):
        size_bytes = c_uint64()
        self.library.rankcast_get_mirror_bytes(self.handle, byref(size_bytes))
        return size_bytes.value


def export_mirror(network, origins, arguments=()):
    """Runs `rankcast mirror` for the directory `mirror`."""
    origin_arguments = [word for origin in origins for word in ("--origin", origin)]
    return require_success(
        network.run_command(
            "mirror", [], ["mirror", *origin_arguments, *TRUST_ARGUMENTS, *NETWORK_KEY_ARGUMENTS, *arguments]
        )
    )


def start_mirror_server(network, host="127.0.0.1", directives="", command_prefix=""):
    """Serves the directory `mirror` with nginx and TLS, sets SSL_CERT_FILE and returns the URL."""
    port, certificate_path = next(network.ports), Path(f"mirror-{host}.crt").absolute()
    stem, key_path = Path(f"nginx{port}").absolute(), certificate_path.with_suffix(".key")
    if not certificate_path.exists():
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
                "/CN=mirror",
                "-addext",
                f"subjectAltName=IP:{host}",
                "-out",
                certificate_path,
                "-keyout",
                key_path,
            ],
            check=True,
            capture_output=True,
        )
    os.environ["SSL_CERT_FILE"] = str(certificate_path)
    temporary_paths = "".join(
        f"{module}_temp_path {stem}.{module};"
        for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    Path(f"{stem}.conf").write_text(
        f"""
        daemon off; master_process off; pid {stem}.pid; events {{ worker_connections 1000; }}
        http {{
          access_log {stem}.log; {temporary_paths}
          ssl_certificate {certificate_path}; ssl_certificate_key {key_path}; ssl_protocols TLSv1.2 TLSv1.3;
          server {{ listen {host}:{port} ssl;
                    location /games/ {{ alias {Path.cwd()}/mirror/; {directives} }} }}
        }}"""
    )
    subprocess.Popen([*command_prefix.split(), "nginx", "-e", "stderr", "-c", f"{stem}.conf"])
    require_condition(wait_until(Path(f"{stem}.pid").exists, 10), "nginx did not start")
    return f"https://{host}:{port}/games"


def remove_proxy_variables():
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]


def create_restriction(network):
    """Generates the keys of RESTRICTED_PREFIX, and returns the settings of a daemon that trusts them."""
    subprocess.run(
        [network.binary, "keygen", "paid", "--restrict", RESTRICTED_PREFIX, *NETWORK_KEY_ARGUMENTS],
        check=True,
        capture_output=True,
    )
    return {"trust": ["keys/publisher.pub", RESTRICTED_KEY_PATH]}


def publish_restricted_file(network, origins, source, name):
    return require_success(
        network.run_command(
            "publish",
            origins,
            [source, name, "--quiet", "--key", "paid/publisher.key", *NETWORK_KEY_ARGUMENTS],
            file_path=source,
        )
    )


def issue_token(network, console_public_key, name_prefix=RESTRICTED_PREFIX, lifetime_s=3600):
    return subprocess.run(
        [
            network.binary,
            "token",
            "issue",
            name_prefix,
            "--issuer-key",
            "paid/issuer.key",
            "--console",
            console_public_key,
            "--lifetime",
            str(lifetime_s),
        ],
        check=True,
        capture_output=True,
        text=True,
    ).stdout.strip()


def measure_time(function):
    """Returns the result of function() and its duration in seconds."""
    start_time = time.monotonic()
    return function(), time.monotonic() - start_time


METERED_LINK_SOURCE = r"""
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { kSlotCount = 16384 };
struct Packet { double delivery_time; ssize_t size_bytes; char data[1600]; };
static struct { struct Packet packets[kSlotCount]; size_t head, tail; double idle_time; } directions[2];

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

/* Connects the TUN interfaces server0 and client0. Arguments: mbps, rtt_ms and buffer_ms. */
int main(int argument_count, char** arguments) {
  const double bytes_per_s = atof(arguments[1]) * 125e3, delay_s = atof(arguments[2]) / 2e3;
  struct pollfd interfaces[2];
  for (int side = 0; side < 2; ++side) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strcpy(request.ifr_name, side == 0 ? "server0" : "client0");
    interfaces[side] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (ioctl(interfaces[side].fd, TUNSETIFF, &request) != 0) return 1;
  }
  puts("ready");
  fflush(stdout);
  while (1) {
    poll(interfaces, 2, 1);
    const double now = get_time();
    for (int side = 0; side < 2; ++side) {
      typeof(directions[0])* direction = &directions[side];
      struct Packet* packet;
      while (packet = &direction->packets[direction->tail % kSlotCount],
             (packet->size_bytes = read(interfaces[side].fd, packet->data, sizeof packet->data)) > 0) {
        if (direction->idle_time < now) direction->idle_time = now;
        if (direction->idle_time > now + atof(arguments[3]) / 1e3 ||
            direction->tail - direction->head == kSlotCount - 1)
          continue;
        direction->idle_time += packet->size_bytes / bytes_per_s;
        packet->delivery_time = direction->idle_time + delay_s;
        ++direction->tail;
      }
      for (; direction->head < direction->tail; ++direction->head) {
        packet = &direction->packets[direction->head % kSlotCount];
        if (packet->delivery_time > now) break;
        if (write(interfaces[1 - side].fd, packet->data, packet->size_bytes) < 0) continue;
      }
    }
  }
}
"""


class MeteredLink:
    """An IP link with a delay between the daemons, at SERVER_HOST, and the launcher."""

    SERVER_HOST = "192.0.2.1"

    def __init__(self, mbps, rtt_ms, buffer_ms):
        subprocess.run(
            "gcc -O2 -xc - -o metered_link".split(), input=METERED_LINK_SOURCE, text=True, check=True
        )
        process = subprocess.Popen(
            ["./metered_link", str(mbps), str(rtt_ms), str(buffer_ms)], stdout=subprocess.PIPE
        )
        require_condition(process.stdout.readline(), "metered_link did not start")
        self.namespace = ClientNamespace()
        self.namespace.configure_interfaces()

    def enter_client_namespace(self):
        """Moves the calling thread, and the threads and processes that it starts later, behind the link."""
        clone_newnet = 0x40000000
        with open(f"/proc/{self.namespace.process.pid}/ns/net") as file:
            require_condition(ctypes.CDLL(None).setns(file.fileno(), clone_newnet) == 0, "setns failed")

    def get_ip_bytes(self):
        """Returns what the launcher's interface has received and sent."""
        lines = Path(f"/proc/{self.namespace.process.pid}/net/dev").read_text().splitlines()
        counters = next(line for line in lines if "client0:" in line).split(":")[1].split()
        return int(counters[0]) + int(counters[8])
