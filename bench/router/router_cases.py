"""The loads of measure_router.py. Each grows with the router's workers."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class RouterCase:
    load_options: str = ""
    clients_per_worker: float = 16
    port_mbps_per_worker: float = 0
    warmup_s: int = 4
    restart_lead_s: int = 0  # If positive, the router restarts this long before the measurement.
    cache_ratio: float = 1.5  # The memory cache over all contents.
    content_count: int = 1
    size_bytes: int = 0  # Of all contents. 0 is --size-bytes.
    is_warm: bool = True
    has_disk_cache: bool = False
    has_segmentation_offload: bool = True
    has_child_routers: bool = False  # Instead of consoles.
    is_restricted: bool = False  # Each console proves its own token.
    has_handshake_storm: bool = False  # HANDSHAKE_STORM starts after the warm-up.

    def get_load_options(self, worker_count: int) -> str:
        port_option = f"--port-mbps {self.port_mbps_per_worker * worker_count}"
        return (f"--clients {round(self.clients_per_worker * worker_count)} --warmup {self.warmup_s} "
                f"--connect {min(self.warmup_s / 4, 2)} {port_option if self.port_mbps_per_worker else ''} "
                f"{self.load_options}")


def declare_demand(case: RouterCase) -> RouterCase:
    """The router then orders the consoles, for which it needs a longer warm-up."""
    return dataclasses.replace(case, load_options=f"{case.load_options} --fetch-bytes 20000000000",
                               warmup_s=20)


PRIVATE_LINKS = "--min-mbps 5 --max-mbps 50"
SHARED_LINKS = f"{PRIVATE_LINKS} --shared-mbps 120"
SINGLE_PASS = "--pattern partitioned --max-requests 32 --duration 60"

# With 8 workers, 20,000 consoles per second connect and resolve a name.
HANDSHAKE_STORM = RouterCase(f"{PRIVATE_LINKS} --pattern idle --resolve --connect 2 --duration 2.2 "
                             "--first-subnet 128", clients_per_worker=2 * 20_000 / 8, warmup_s=0,
                             is_warm=False)

# With 8 workers, it is the busiest router of a release: 3,300 consoles, and a port for 40 Gbit/s of content.
RELEASE_EQUAL = RouterCase("--min-mbps 25 --max-mbps 1000 --tcp-fraction 0.03", clients_per_worker=3300 / 8,
                           port_mbps_per_worker=44_000 / 8, warmup_s=8, content_count=3)
RELEASE = declare_demand(RELEASE_EQUAL)
SMALL_OBJECTS = RouterCase(f"{PRIVATE_LINKS} --max-requests 1", clients_per_worker=1500, is_warm=False,
                           cache_ratio=100, content_count=500, size_bytes=500 * 16384)

ROUTER_CASES = {
    "release": RELEASE,
    "release-equal": RELEASE_EQUAL,
    "release-unlimited": dataclasses.replace(RELEASE, port_mbps_per_worker=0),
    "release-unlimited-equal": dataclasses.replace(RELEASE_EQUAL, port_mbps_per_worker=0),
    "release-disk": dataclasses.replace(RELEASE, cache_ratio=0.5, has_disk_cache=True),
    "release-cold": dataclasses.replace(RELEASE, is_warm=False),
    "release-restart": dataclasses.replace(RELEASE, restart_lead_s=10),
    "release-disk-restart": dataclasses.replace(RELEASE, cache_ratio=0.5, has_disk_cache=True,
                                                restart_lead_s=10),
    "unshaped": RouterCase(),
    "unshaped-entitled": RouterCase(is_restricted=True),
    "unshaped-dense": RouterCase("--dense"),
    "same-generation": RouterCase("--pattern same"),
    "paced": RouterCase(PRIVATE_LINKS, 250),
    "paced-entitled": RouterCase(PRIVATE_LINKS, 250, is_restricted=True),
    "paced-dense": RouterCase(f"{PRIVATE_LINKS} --dense", 100),
    "paced-no-offload": RouterCase(PRIVATE_LINKS, 125, has_segmentation_offload=False),
    "paced-tcp": RouterCase(f"{PRIVATE_LINKS} --tcp-fraction 1", 100),
    "paced-disk": RouterCase(PRIVATE_LINKS, 125, cache_ratio=0.25, has_disk_cache=True),
    "slow": RouterCase("--min-mbps 1 --max-mbps 1 --buffer-ms 200", 1000, warmup_s=8),
    "shared": RouterCase(SHARED_LINKS, 700, warmup_s=8),
    "shared-overload": RouterCase(SHARED_LINKS, 7500, warmup_s=14),
    "crowd": declare_demand(RouterCase("--min-mbps 25 --max-mbps 1000", 30_000 / 8, content_count=3)),
    "children": RouterCase(clients_per_worker=20 / 8, has_child_routers=True),
    "cold": RouterCase(SINGLE_PASS, 8, warmup_s=0, is_warm=False),
    "cold-evicting": RouterCase(SINGLE_PASS, 8, warmup_s=0, cache_ratio=0.1, is_warm=False),
    "disk": RouterCase("--max-requests 6", 12, cache_ratio=0.1, has_disk_cache=True),
    "merge": RouterCase("--pattern single --duration 60", 2500, warmup_s=0, is_warm=False),
    "handshakes": HANDSHAKE_STORM,
    "handshakes-entitled": dataclasses.replace(HANDSHAKE_STORM, is_restricted=True),
    "handshakes-beside-transfers": RouterCase(f"{PRIVATE_LINKS} --duration 3", 250, has_handshake_storm=True),
    "objects": SMALL_OBJECTS,
    "objects-by-name": dataclasses.replace(SMALL_OBJECTS, load_options=f"{PRIVATE_LINKS} --resolve"),
}
