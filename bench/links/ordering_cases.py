"""The scenarios of sweep_ordering.py."""

import math
import random
from dataclasses import dataclass, field

# The mean of the log-uniform rates of a fibre link and of a hotspot.
FIBRE_MBPS = (6, 72)
MEAN_FIBRE_MBPS = 26.6
MEAN_HOTSPOT_MBPS = 4.3

SIZE_FACTORS = [[1.0], [0.75, 1.0, 1.25], [0.4, 1.0, 1.6]]


@dataclass
class Crowd:
    """By default, 48 consoles start within 2 s, and offer 8 times the rate of one port."""

    description: str
    console_count: int = 48
    router_count: int = 1
    port_mbps: float = 160
    sizes_bytes: list[int] = field(default_factory=lambda: [25_000_000])
    arrival_s: float = 2
    has_hotspots: bool = False
    is_warm: bool = False
    port_keys: str = "buffer_ms = 30"
    fibre_keys: str = "loss_rate = [0.01, 0.08]"
    interface_keys: str = ""
    router_keys: str = ""
    faults: list[str] = field(default_factory=list)
    other_groups: list[str] = field(default_factory=list)


def format_scenario(crowd: Crowd, seed: int, service: str) -> str:
    routers = f'router_group = "edge", router_count = {crowd.router_count}'
    interfaces = [f'{{link_class = "fibre", {routers}{crowd.interface_keys}}}']
    if crowd.has_hotspots:
        interfaces.append(f'{{link_class = "hotspot", {routers}}}')
    groups = [f'{{name = "console", count = {crowd.console_count}, content = "patch", '
              f'arrival = {{end_s = {crowd.arrival_s}}}, interfaces = [{", ".join(interfaces)}]}}',
              *crowd.other_groups]
    warm_keys = ', warm_groups = ["edge"]' if crowd.is_warm else ""
    return f"""schema_version = 1
seed = {seed}
run = {{service = "{service}", timeout_s = 900, cores = 4}}
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2}}]
content = [{{name = "patch", sizes_bytes = {crowd.sizes_bytes}{warm_keys}}},
           {{name = "small", size_bytes = 1_000_000, warm_groups = ["edge"]}}]
client_groups = [{", ".join(groups)}]
faults = [{", ".join(crowd.faults)}]
[[node_groups]]
name = "origin"
role = "origin"
count = 2
[[node_groups]]
name = "edge"
role = "router"
count = {crowd.router_count}
region_count = 1
egress_link_class = "port"
{crowd.router_keys}
[link_classes]
backbone = {{downlink_mbps = 2000, uplink_mbps = 2000, rtt_ms = 20, loss_rate = 0.001}}
port = {{downlink_mbps = {crowd.port_mbps:.1f}, uplink_mbps = 1000, rtt_ms = 1, {crowd.port_keys}}}
cell = {{downlink_mbps = 24, uplink_mbps = 50, rtt_ms = 1, buffer_ms = 30}}
fibre = {{downlink_mbps = {list(FIBRE_MBPS)}, uplink_mbps = 20, rtt_ms = [10, 50], {crowd.fibre_keys}}}
private = {{downlink_mbps = 8, uplink_mbps = 20, rtt_ms = [10, 50], loss_rate = 0.01}}
blocked = {{downlink_mbps = {list(FIBRE_MBPS)}, uplink_mbps = 20, rtt_ms = [10, 50], udp = "blocked"}}
[link_classes.hotspot]
downlink_mbps = [2, 8]
uplink_mbps = 5
rtt_ms = [40, 100]
jitter_ms = 5
buffer_ms = 200
loss_rate = [0.01, 0.08]
"""


def format_group(link_class: str, count: int, content: str, arrival: str) -> str:
    return (f'{{name = "other", count = {count}, content = "{content}", arrival = {{{arrival}}}, '
            f'interfaces = [{{link_class = "{link_class}", router_group = "edge"}}]}}')


def format_slowdown(router_index: int, at_s: float, duration_s: float, multiplier: float) -> str:
    return (f'{{action = "set_rate", group = "edge", indices = [{router_index}], egress = true, '
            f'at_s = {at_s:.1f}, duration_s = {duration_s:.1f}, rate_multiplier = {multiplier}}}')


def format_crash(router_index: int, at_s: float, duration_s: float) -> str:
    return (f'{{action = "crash", group = "edge", indices = [{router_index}], at_s = {at_s:.1f}, '
            f'duration_s = {duration_s:.1f}}}')


def generate_crowd(seed: int) -> Crowd:
    """Demand is 2 to 20 times the ports, and equal sharing needs about 80 s without the faults."""
    generator = random.Random(seed)
    router_count = generator.choice([1, 1, 2, 3, 4, 6, 8, 16])
    load = math.exp(generator.uniform(math.log(2), math.log(20)))
    has_hotspots = generator.random() < 0.5
    console_count = max(generator.randint(32, 64), round(1.5 * router_count * load))
    port_mbps = console_count * (MEAN_FIBRE_MBPS + has_hotspots * MEAN_HOTSPOT_MBPS) / load / router_count
    mean_bytes = port_mbps * router_count * 80e6 / 8 / 1.1 / console_count
    crowd = Crowd("", console_count, router_count, port_mbps, has_hotspots=has_hotspots,
                  sizes_bytes=[round(mean_bytes * factor)
                               for factor in generator.choice(SIZE_FACTORS)],
                  arrival_s=generator.choice([2, 10, 30]), is_warm=generator.random() < 0.3)
    fault_names = generator.choices(["crash", "slowdown"], k=generator.choice([0, 1, 1, 2]))
    for name in fault_names:
        fault = (generator.randrange(router_count), generator.uniform(10, 50), generator.uniform(5, 20))
        crowd.faults.append(format_crash(*fault) if name == "crash"
                            else format_slowdown(*fault, generator.choice([0.1, 0.5])))
    crowd.description = ", ".join([f"{load:.1f} times {router_count} ports", f"{console_count} consoles",
                                   *(["hotspots"] if has_hotspots else []), *fault_names])
    return crowd


def format_cells(console_count: int) -> str:
    return f', shared_link_class = "cell", clients_per_shared_link = {console_count}'


PORTS = {
    "plain": Crowd("A port with a buffer of 30 ms"),
    "short-buffer": Crowd("A buffer of 3 ms", port_keys="buffer_ms = 3"),
    "policer": Crowd("A policer", port_mbps=1000, port_keys="policer_mbps = 160"),
    "codel": Crowd("FQ-CoDel", port_keys='queue = "fq_codel"'),
    "egress-limit": Crowd("--egress-limit", port_mbps=170, router_keys="egress_limit_mbps = 160"),
    "tenth": Crowd("A tenth of the rate for 20 s", faults=[format_slowdown(0, 15, 20, 0.1)]),
    "crash": Crowd("A restart", faults=[format_crash(0, 25, 3)]),
    "tcp-flows": Crowd("4 CUBIC flows for 20 s", port_keys="tcp_flow_count = 4, tcp_start_s = 15, "
                       "tcp_on_s = 20, tcp_off_s = 900"),
    "cells": Crowd("A full port, and 4 consoles per cell", interface_keys=format_cells(4)),
    "full-cells": Crowd("Only the cells are full", port_mbps=1000, interface_keys=format_cells(8)),
    "full-cells-mixed": Crowd("The same, and 3 consoles without a cell", port_mbps=1000,
                              interface_keys=format_cells(8),
                              other_groups=[format_group("private", 3, "patch", "end_s = 30")]),
    "policed-links": Crowd("Only policers on the consoles' links are full", port_mbps=1000,
                           fibre_keys="policer_mbps = [2, 5]"),
    "idle-port": Crowd("Only the consoles' links are full", port_mbps=4000),
    "some-tcp": Crowd("A quarter of the consoles lack UDP", console_count=36,
                      other_groups=[format_group("blocked", 12, "patch", "end_s = 2")]),
    "only-tcp": Crowd("No console has UDP", fibre_keys='udp = "blocked"'),
    "small-fetches": Crowd("20 fetches of 1 MB join the crowd",
                           other_groups=[format_group("fibre", 20, "small", "start_s = 10, end_s = 50")]),
    "no-loss": Crowd("No loss", fibre_keys="loss_rate = 0"),
    "heavy-loss": Crowd("10% loss", fibre_keys="loss_rate = 0.1"),
}
