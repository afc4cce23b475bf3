"""Runs one fetch of one client through cold routers in rankcast-testbed."""

import json
import math
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Link = dict[str, Any]
Report = dict[str, Any]

BACKBONE: Link = {"downlink_mbps": 10000, "uplink_mbps": 10000, "rtt_ms": 10, "buffer_ms": 20}

SCENARIO_TEMPLATE = """
schema_version = 1
name = "link-sweep"
seed = {seed}
run = {{ cores = 4, timeout_s = 1500 }}
content = [{{ name = "patch", size_bytes = {size_bytes}, seed = {seed}, format = "{content_format}" }}]
node_groups = {node_groups}
links = {links}
link_classes = {link_classes}

[[client_groups]]
name = "console"
count = 1
content = "patch"
output = "{output}"
arrival = {{ process = "uniform", start_s = 0, end_s = 0 }}
interfaces = {interfaces}
"""


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(format_toml(item) for item in value) + "]"
    return json.dumps(value)


def format_document(tables: dict[str, Any]) -> str:
    """Writes each link class, and each element of an array of tables, on its own line."""
    lines = []
    for key, value in tables.items():
        if key == "link_classes":
            lines += [f"{key}.{name} = {format_toml(link)}" for name, link in value.items()]
        elif not isinstance(value, list):
            lines.append(f"{key} = {format_toml(value)}")
        elif value:
            lines += [f"{key} = [", *(f"  {format_toml(table)}," for table in value), "]"]
    return "\n".join(lines) + "\n"


@dataclass(frozen=True)
class FetchCase:
    """Each access link ends at its own router. Backbone links join it to two origins, directly or through a
    core router."""

    seed: int
    size_bytes: int
    access_links: list[Link]
    backbone: Link = field(default_factory=BACKBONE.copy)
    has_core_router: bool = False
    content_format: str = "file"

    def format_scenario(self, output: str) -> str:
        names = [f"path{index}" for index in range(len(self.access_links))]
        parents = dict.fromkeys(names, "origin")
        if self.has_core_router:
            parents = dict.fromkeys(names, "core") | {"core": "origin"}
        routers = [{"name": name, "role": "router", "count": 1, "cache_mib": 1024} for name in parents]
        links = [{"downstream": name, "upstream": parent, "link_class": "backbone",
                  "degree": 2 if parent == "origin" else 1} for name, parent in parents.items()]
        return SCENARIO_TEMPLATE.format(
            seed=self.seed,
            size_bytes=self.size_bytes,
            content_format=self.content_format,
            output=output,
            node_groups=format_toml([{"name": "origin", "role": "origin", "count": 2}, *routers]),
            links=format_toml(links),
            link_classes=format_toml({"backbone": self.backbone, **dict(zip(names, self.access_links))}),
            interfaces=format_toml([{"link_class": name, "router_group": name} for name in names]),
        )


@dataclass(frozen=True)
class FetchResult:
    """A failed fetch has an infinite completion time and stretch."""

    is_valid: bool
    completion_time_s: float
    ideal_time_s: float
    stretch: float
    queue_delay_p95_ms: float
    receive_amplification: float
    uplink_ratio: float
    non_innovative_ratio: float


@dataclass(frozen=True)
class Testbed:
    program: Path
    back_end: str
    timer_resolution_us: int = 50

    def run_scenario(self, text: str) -> Report:
        with tempfile.TemporaryDirectory() as directory:
            scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
            scenario_path.write_text(text)
            command = [str(self.program), self.back_end, str(scenario_path), "--report", str(report_path)]
            if self.back_end == "simulate":
                command += ["--payload", "omitted", "--threads", "1",
                            "--timer-resolution", str(self.timer_resolution_us)]
            process = subprocess.run(command, capture_output=True, text=True, check=False)
            if not report_path.exists():
                raise RuntimeError(f"exit code {process.returncode}: {process.stderr}\n{text}")
            report: Report = json.loads(report_path.read_text())
        return report

    def run_fetch(self, case: FetchCase) -> FetchResult:
        output = "hash_sink" if self.back_end == "simulate" else "file"
        report = self.run_scenario(case.format_scenario(output))

        def get_metric(name: str) -> float:
            return float(report["metrics"][name].get("max", math.nan))

        return FetchResult(
            is_valid=not report["invalid_reasons"],
            completion_time_s=get_metric("completion_time_s"),
            ideal_time_s=float(report["clients"][0]["ideal_time_s"]),
            stretch=get_metric("stretch"),
            queue_delay_p95_ms=get_metric("queue_delay_p95_ms"),
            receive_amplification=get_metric("receive_amplification"),
            uplink_ratio=get_metric("uplink_ratio"),
            non_innovative_ratio=get_metric("non_innovative_ratio"),
        )
