"""Runs routers, consoles and TCP downloads over staged_link.cpp, and measures their goodput."""

import itertools
import json
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import (
    NAME,
    ClientNamespace,
    build_preload_environment,
    create_network,
    require_condition,
    require_success,
    run_tool,
)

SERVER_ADDRESS = "198.18.0.1"
MAX_LATE_RATIO, MAX_CPU_BUSY_RATIO = 0.02, 0.8
# Keeps the staging files sparse, so that a crowd does not reserve the whole content once per console.
SPARSE_FILE_SOURCE = """
    #include <errno.h>
    int fallocate() { errno = EOPNOTSUPP; return -1; }
    int fallocate64() { errno = EOPNOTSUPP; return -1; }"""
# Adds the nanoseconds in $CLOCK_OFFSET_PATH to CLOCK_REALTIME and to the kernel's receive timestamps.
CLOCK_OFFSET_SOURCE = r"""
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <stdlib.h>
    #include <sys/mman.h>
    #include <sys/socket.h>
    #include <time.h>
    static void add_offset(struct timespec* value) {
      static volatile long* offset_ns;
      if (!offset_ns)
        offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
      long time_ns = value->tv_sec * 1000000000L + value->tv_nsec + *offset_ns;
      *value = (struct timespec){time_ns / 1000000000L, time_ns % 1000000000L};
    }
    int clock_gettime(clockid_t clock_id, struct timespec* value) {
      static int (*next)(clockid_t, struct timespec*);
      if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
      int result = next(clock_id, value);
      if (clock_id == CLOCK_REALTIME) add_offset(value);
      return result;
    }
    int recvmmsg(int descriptor, struct mmsghdr* messages, unsigned capacity, int flags,
                 struct timespec* timeout) {
      static int (*next)(int, struct mmsghdr*, unsigned, int, struct timespec*);
      if (!next) next = dlsym(RTLD_NEXT, "recvmmsg");
      int count = next(descriptor, messages, capacity, flags, timeout);
      for (int index = 0; index < count; ++index) {
        struct msghdr* header = &messages[index].msg_hdr;
        for (struct cmsghdr* control = CMSG_FIRSTHDR(header); control; control = CMSG_NXTHDR(header, control))
          if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS)
            add_offset((struct timespec*)CMSG_DATA(control));
      }
      return count;
    }"""


def get_host_address(host):
    return f"198.19.0.{host}"


def count_written_bytes(path):
    """Sums the data extents of the output or its staging file, which exclude preallocated space."""
    try:
        file = open(f"{path}.rankcast-part", "rb", buffering=0)
    except FileNotFoundError:
        return path.stat().st_size if path.exists() else 0
    written_bytes = end_offset = 0
    with file:
        while True:
            try:
                start_offset = file.seek(end_offset, os.SEEK_DATA)
            except OSError:  # ENXIO: there is no data after end_offset.
                return written_bytes
            end_offset = file.seek(start_offset, os.SEEK_HOLE)
            written_bytes += end_offset - start_offset


def read_idle_time_s():
    """Returns the mean idle time of the CPUs that this process may use."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cpu_names) / 100 / len(cpu_names)


def serve_zeros(connection):
    try:
        connection.recv(4096)
        connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
        block = bytes(1 << 20)
        while True:
            connection.sendall(block)
    except OSError:
        connection.close()


def accept_connections(listener):
    while True:
        threading.Thread(target=serve_zeros, args=(listener.accept()[0],), daemon=True).start()


class Download:
    """A running fetch or curl process."""

    def __init__(self, process, path):
        self.process, self.path = process, path

    def kill_process(self):
        self.process.kill()
        self.process.communicate()
        for path in Path().glob(f"{self.path}*"):
            path.unlink()


class Topology:
    """Two origins with one content, a staged link, and a client namespace."""

    def __init__(self, content_bytes):
        self.network = create_network()
        link_path = os.environ.get("STAGED_LINK_BINARY", "./staged_link")
        if not Path(link_path).exists():
            subprocess.run(
                ["g++", "-std=c++20", "-O2", Path(__file__).with_name("staged_link.cpp"), "-o", link_path],
                check=True,
            )
        self.origins = self.network.start_origins(2)
        self.network.publish_content(content_bytes, self.origins).file_path.unlink()
        self.link = subprocess.Popen([link_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        require_condition(self.link.stdout.readline(), "staged_link did not start")
        self.client = ClientNamespace()
        self.client.configure_interfaces(f"{SERVER_ADDRESS}/15", "198.19.255.254/15")
        run_tool("ip link set server0 txqueuelen 20000")
        run_tool(f"{self.client.prefix} ip link set client0 txqueuelen 20000")
        run_tool(f"{self.client.prefix} ip route add local 198.19.0.0/24 dev lo")
        self.indexes, self.hosts = itertools.count(), itertools.count(1)
        self.tcp_ports, self.clock_environment = {}, None
        preload_path = Path(build_preload_environment(SPARSE_FILE_SOURCE)["LD_PRELOAD"])
        self.fetch_environment = {"LD_PRELOAD": str(preload_path.rename(preload_path.with_stem("sparse")))}

    def send_command(self, line):
        self.link.stdin.write(line + "\n")
        self.link.stdin.flush()
        reply = self.link.stdout.readline()
        require_condition(reply, f"staged_link exited on the command {line!r}")
        return reply

    def set_stage(self, name, **parameters):
        self.send_command(f"stage {name} " + " ".join(f"{key}={value}" for key, value in parameters.items()))

    def add_host(self, rtt_ms, shared_stages=(), uplink=None, **downlink):
        """Adds the stages down<HOST> and up<HOST>, and returns HOST. The downlink follows `shared_stages`."""
        host = next(self.hosts)
        self.set_stage(f"down{host}", delay_ms=rtt_ms / 2, **downlink)
        self.set_stage(
            f"up{host}", delay_ms=rtt_ms / 2, **{"loss_rate": downlink.get("loss_rate", 0), **(uplink or {})}
        )
        self.send_command(f"route {host} down {' '.join(shared_stages)} down{host}")
        self.send_command(f"route {host} up up{host}")
        return host

    def read_counters(self):
        return json.loads(self.send_command("counters"))

    def start_router(self, clock_offset_ms=None, settings=None, is_prefetched=True):
        router = self.network.add_router(
            f"edge{next(self.indexes)}",
            self.origins,
            {"listen": "0.0.0.0:{port}", "admin": "0.0.0.0:{port}", **(settings or {})},
        )
        environment = {}
        if clock_offset_ms is not None:
            self.clock_environment = self.clock_environment or build_preload_environment(CLOCK_OFFSET_SOURCE)
            self.set_clock_offset(router, clock_offset_ms)
            environment = {**self.clock_environment, "CLOCK_OFFSET_PATH": str(router.directory / "clock")}
        os.environ.update(environment)
        router.start_process()
        for key in environment:
            del os.environ[key]
        if is_prefetched:
            require_success(
                self.network.run_command(
                    "prefetch", [], [NAME, "--router", router, "--network-key", "keys/network.key", "--quiet"]
                )
            )
        return router

    def set_clock_offset(self, router, offset_ms):
        descriptor = os.open(router.directory / "clock", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, int(offset_ms * 1e6).to_bytes(8, "little", signed=True))
        os.close(descriptor)

    def start_fetch(self, hosts, routers, prefix="", arguments=()):
        """Starts a console with one path per host, each of which lists all `routers`."""
        addresses = ",".join(f"{SERVER_ADDRESS}:{router.port}" for router in routers)
        output = Path(f"output{next(self.indexes)}_")
        command = self.network.start_fetch(
            NAME,
            [f"{addresses},source={get_host_address(host)}" for host in hosts],
            output,
            arguments,
            timeout_s=60,
            prefix=f"{self.client.prefix} {prefix}",
            environment={**self.fetch_environment, "XDG_CACHE_HOME": os.path.abspath(f"cache{output}")},
        )
        return Download(command.process, output)

    def start_tcp_download(self, host, algorithm, prefix=""):
        """Starts curl against an HTTP server whose kernel uses the congestion control `algorithm`."""
        if algorithm not in self.tcp_ports:
            listener = socket.create_server((SERVER_ADDRESS, 0), backlog=512)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
            self.tcp_ports[algorithm] = listener.getsockname()[1]
            threading.Thread(target=accept_connections, args=(listener,), daemon=True).start()
        output = Path(f"output{next(self.indexes)}_")
        return Download(
            subprocess.Popen(
                [
                    *f"{self.client.prefix} {prefix}".split(),
                    "curl",
                    "-s",
                    "--noproxy",
                    "*",
                    "--interface",
                    get_host_address(host),
                    "-o",
                    output,
                    f"http://{SERVER_ADDRESS}:{self.tcp_ports[algorithm]}/",
                ]
            ),
            output,
        )

    def measure_goodput(self, downloads, duration_s):
        """Returns the Mbit/s of each download over `duration_s`, and the link's counters."""
        self.read_counters()
        start_time, start_bytes = time.monotonic(), [count_written_bytes(item.path) for item in downloads]
        start_idle_s = read_idle_time_s()
        time.sleep(duration_s)
        elapsed_s, counters = time.monotonic() - start_time, self.read_counters()
        counters["cpu_busy_ratio"] = 1 - (read_idle_time_s() - start_idle_s) / elapsed_s
        rates_mbps = [
            (count_written_bytes(item.path) - byte_count) * 8e-6 / elapsed_s
            for item, byte_count in zip(downloads, start_bytes)
        ]
        for item in downloads:
            require_condition(
                item.process.poll() is None, f"a download exited early with {item.process.poll()}"
            )
        return rates_mbps, counters


def kill_downloads(downloads):
    for download in downloads:
        download.kill_process()


def require_valid_timing(counters):
    require_condition(
        counters["late_ratio"] <= MAX_LATE_RATIO,
        f"the link delivered {counters['late_ratio']:.1%} of its packets more than 2 ms late",
    )
    require_condition(
        counters["cpu_busy_ratio"] <= MAX_CPU_BUSY_RATIO,
        f"the CPUs were {counters['cpu_busy_ratio']:.0%} busy (at most {MAX_CPU_BUSY_RATIO:.0%})",
    )
    print(f"CPUs {counters['cpu_busy_ratio']:.0%} busy, {counters['late_ratio']:.2%} of packets late")
