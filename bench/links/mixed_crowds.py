"""The scenarios of compare_service.py: random crowds with mixed access links at one or two ports."""

import random
from dataclasses import dataclass

ACCESS_KINDS = ("plain", "varying", "policer", "shared_line", "aggregated", "dual")

# With "tcp", the first group has no UDP. With "discovery", the consoles discover the routers.
VARIANTS = ("udp", "tcp", "discovery")

LOSSY_LINK = "uplink_mbps = 10, rtt_ms = [8, 60], loss_rate = [0.01, 0.06], buffer_ms = 80, nat = true"
FAULTS = {
    "crash": 'action = "crash", group = "edge", indices = [0]',
    "slow_port": 'action = "set_rate", group = "edge", indices = [0], egress = true, rate_multiplier = 0.5',
    "link_down": 'action = "link_down", group = "group_0", fraction = 0.3, interface_index = 0',
}


@dataclass
class Access:
    line_mbps: float
    rate_mbps: float  # What each console attains if all are active.
    link_keys: str = ""
    interface_keys: str = ""
    shared_class: str = ""
    second_interface: str = ""


@dataclass
class MixedCrowd:
    summary: str
    body: str

    def format_scenario(self, service: str) -> str:
        return f'schema_version = 1\nrun = {{ timeout_s = 3000, service = "{service}" }}\n{self.body}'


def sample_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return float(round(low * (high / low) ** generator.random(), 2))


def generate_shared_access(generator: random.Random, kind: str, line_mbps: float) -> Access:
    is_line = kind == "shared_line"
    client_count = generator.randint(2, 3) if is_line else generator.randint(5, 10)
    shared_mbps = line_mbps if is_line else 2 * line_mbps
    queue = generator.choice(["fifo", "fifo", "codel"])
    return Access(
        3 * line_mbps if is_line else line_mbps, shared_mbps / client_count,
        interface_keys=f', shared_link_class = "{kind}_link_shared", '
                       f"clients_per_shared_link = {client_count}",
        shared_class=f"link_classes.{kind}_link_shared = {{ downlink_mbps = {shared_mbps}, uplink_mbps = 20, "
                     f'rtt_ms = 5, buffer_ms = 100, queue = "{queue}", nat = {str(is_line).lower()} }}\n')


def generate_access(generator: random.Random, kind: str) -> Access:
    line_mbps = sample_log_uniform(generator, 12, 120)
    if kind == "varying":
        return Access(line_mbps, 0.73 * line_mbps,
                      link_keys=", rate_multipliers = [1.0, 0.5, 0.8, 0.6], rate_interval_s = 7")
    if kind == "policer":
        rate_mbps = sample_log_uniform(generator, 6, 30)
        return Access(rate_mbps * sample_log_uniform(generator, 2, 10), rate_mbps,
                      link_keys=f", policer_mbps = {rate_mbps}")
    if kind == "dual":
        return Access(line_mbps, line_mbps + 10,
                      second_interface=', { link_class = "hotspot", router_group = "edge" }')
    if kind == "plain":
        return Access(line_mbps, line_mbps)
    return generate_shared_access(generator, kind, line_mbps)


def generate_crowd(seed: int, variant: str) -> MixedCrowd:
    """The load is the sum of the attainable rates over that of the ports."""
    generator = random.Random(seed)
    load, router_count = sample_log_uniform(generator, 0.5, 10), generator.randint(1, 2)
    fetch_time_s, fault = generator.uniform(25, 60), generator.choice([*FAULTS, "none", "none", "none"])
    kinds = generator.sample(ACCESS_KINDS, generator.randint(2, 4))
    keys, groups, console_count, demand_mbps = "", "", 0, 0.0
    for index, kind in enumerate(kinds):
        access = generate_access(generator, kind)
        if variant == "tcp" and index == 0:
            access.link_keys += ', udp = "blocked"'
        keys += (f"link_classes.{kind}_link = {{ jitter_ms = {generator.choice([0, 1, 3])}, "
                 f"downlink_mbps = [{0.8 * access.line_mbps:.1f}, {1.25 * access.line_mbps:.1f}], "
                 f"{LOSSY_LINK}{access.link_keys} }}\n{access.shared_class}")
        listed_count = generator.randint(1, router_count)
        routers = "discovery = true" if variant == "discovery" else f"router_count = {listed_count}"
        count, end_s = generator.randint(5, 16), generator.choice([0.1, 0.5, 1.0]) * fetch_time_s
        groups += (f'{{ name = "group_{index}", count = {count}, content = "patch", '
                   f"arrival = {{ start_s = 0, end_s = {end_s:.1f} }}, "
                   f'interfaces = [{{ link_class = "{kind}_link", router_group = "edge", '
                   f"{routers}{access.interface_keys} }}{access.second_interface}] }},\n")
        console_count, demand_mbps = console_count + count, demand_mbps + count * access.rate_mbps
    size_bytes = fetch_time_s * 125_000 * demand_mbps / max(load, 1) / console_count
    sizes_bytes = [round(factor * size_bytes) for factor in generator.choice([[1.0], [0.4, 1.0, 1.6]])]
    if fault != "none":
        keys += (f"faults = [{{ {FAULTS[fault]}, at_s = {generator.uniform(0.2, 0.7) * fetch_time_s:.1f}, "
                 f"duration_s = {generator.uniform(2, 8):.1f} }}]\n")
    summary = (f"load {load:.1f}, {console_count} consoles, {router_count} ports, fault {fault}, "
               f"{'+'.join(kinds)}")
    return MixedCrowd(summary, f"""seed = {seed}
link_classes.backbone = {{ downlink_mbps = 5000, uplink_mbps = 5000, rtt_ms = 10 }}
link_classes.hotspot = {{ downlink_mbps = [5, 20], jitter_ms = 6, {LOSSY_LINK} }}
node_groups = [{{ name = "origin", role = "origin", count = 2 }},
  {{ name = "edge", role = "router", count = {router_count}, region_count = 1, egress_link_class = "port" }}]
links = [{{ downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2 }}]
content = [{{ name = "patch", sizes_bytes = {sizes_bytes} }}]
{keys}client_groups = [\n{groups}]
link_classes.port.downlink_mbps = {demand_mbps / load / router_count:.1f}
link_classes.port.uplink_mbps = 1000
link_classes.port.rtt_ms = 1
link_classes.port.buffer_ms = 30
""")
