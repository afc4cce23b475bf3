#!/usr/bin/python3
"""Counts the tuning constants of congestion control and endpoint selection, and lists the tests that fail
if one of them changes by 20%. The changes are built in temporary copies of the repository."""

import argparse
import os
import random
import re
import shutil
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import Queue

REPOSITORY = Path(__file__).resolve().parents[2]
SOURCE_PATTERNS = {"congestion control": ["src/congestion/*.?pp"],
                   "endpoint selection": ["src/client/endpoint*", "src/client/round_meter.*",
                                          "src/client/path_set.*"]}
TEST_TARGETS = ["congestion_test", "client_test", "consumer_test", "discovery_test", "face_test",
                "simulator_test"]
TEST_TIMEOUT_S = 900
FACTORS = (0.8, 1.2)

# Within an expression, these values are part of a formula, such as a mean or a doubling.
STRUCTURAL_VALUES = (0, 1, 2)
MICROSECONDS_PER_UNIT = {"us": 1, "ms": 1e3, "s": 1e6, "min": 6e7}
NOT_CODE = re.compile(r'//.*|/\*.*?\*/|"[^"\n]*"|(<<|>>) \d+')
LITERAL = re.compile(r"(?<![\w.\[])(\d[\d']*(?:\.\d+)?(?:e-?\d+)?)(us|ms|s|min)?\b")
DEFINITION = re.compile(r"constexpr (\S+) (k\w+) =")


@dataclass(frozen=True)
class Constant:
    path: Path
    span: tuple[int, int]
    line_number: int
    name: str
    type_name: str
    number: str
    unit: str

    @property
    def value(self) -> float:
        return float(self.number.replace("'", ""))

    def format_changed_value(self, factor: float, rounds_literals: bool) -> str:
        if self.unit:
            return f"{round(factor * self.value * MICROSECONDS_PER_UNIT[self.unit])}us"
        is_integer = self.type_name != "double" if self.name else rounds_literals and self.number.isdigit()
        return str(round(factor * self.value) if is_integer else factor * self.value)

    def __str__(self) -> str:
        return f"{self.path.name}:{self.line_number} {self.name or 'literal'} = {self.number}{self.unit}"


Change = tuple[Constant, float]


def find_constants(path: Path) -> list[Constant]:
    code = NOT_CODE.sub(lambda match: " " * len(match[0]), (REPOSITORY / path).read_text())
    constants = []
    for literal in LITERAL.finditer(code):
        definition = DEFINITION.search(code, code.rfind(";", 0, literal.start()) + 1, literal.start())
        constant = Constant(path, literal.span(), code.count("\n", 0, literal.start()) + 1,
                            definition[2] if definition else "", definition[1] if definition else "",
                            literal[1], literal[2] or "")
        is_duration = constant.unit and constant.value > 0
        is_whole_definition = constant.name and code[literal.end()] == ";"
        if is_whole_definition or is_duration or constant.value not in STRUCTURAL_VALUES:
            constants.append(constant)
    return constants


class Checkout:
    """A copy of the repository's tracked files, with its own build directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        names = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
        for name in filter(None, names.split("\0")):
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(REPOSITORY / name, directory / name, follow_symlinks=False)
        subprocess.run(["bash", "-c", "source scripts/common.sh && configure_build build "
                        "-DCMAKE_BUILD_TYPE=Release -DRANKCAST_BUILD_TESTS=ON"], cwd=directory, check=True,
                       stdout=subprocess.DEVNULL)

    def build_tests(self, changes: list[Change], rounds_literals: bool) -> bool:
        originals = {constant.path: (self.directory / constant.path).read_text() for constant, _ in changes}
        texts = dict(originals)
        for constant, factor in sorted(changes, key=lambda change: change[0].span, reverse=True):
            text, (start, end) = texts[constant.path], constant.span
            value = constant.format_changed_value(factor, rounds_literals)
            texts[constant.path] = text[:start] + value + text[end:]
        for path, text in texts.items():
            (self.directory / path).write_text(text)
        result = subprocess.run(["ninja", "-j2", "-C", "build", *TEST_TARGETS], cwd=self.directory,
                                capture_output=True)
        for path, text in originals.items():
            (self.directory / path).write_text(text)
        return result.returncode == 0

    def list_failures(self, changes: list[Change], test_filter: str) -> list[str]:
        # Some integer literals must stay integers, such as a factor of a Duration.
        if not self.build_tests(changes, False) and not self.build_tests(changes, True):
            return ["(build)"]
        failures = []
        for target in TEST_TARGETS:
            command = ["timeout", str(TEST_TIMEOUT_S), f"build/tests/bin/{target}", "--gtest_brief=1",
                       f"--gtest_filter={test_filter}"]
            result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
            names = re.findall(r"^\[  FAILED  \] (\S+\.[^\s,]+)", result.stdout, re.MULTILINE)
            if result.returncode != 0:
                failures += sorted(set(names)) or [f"({target})"]
        return failures


def measure_group(checkouts: Queue[Checkout], changes: list[Change], test_filter: str) -> list[list[str]]:
    """Returns the failures of each change. Only the tests that fail with all of `changes` run for each."""
    checkout = checkouts.get()
    failures = checkout.list_failures(changes, test_filter)
    results = [failures] * len(changes)
    if failures and len(changes) > 1:
        print(f"- a group of {len(changes)}: {', '.join(failures)}", flush=True)
        if not any(name.startswith("(") for name in failures):
            test_filter = ":".join(failures)
        results = [checkout.list_failures([change], test_filter) for change in changes]
    checkouts.put(checkout)
    for (constant, factor), names in zip(changes, results):
        if names:
            print(f"- {constant}, times {factor}: {', '.join(names)}", flush=True)
    return results


def measure_sensitivity(constants: list[Constant], arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    generator.shuffle(constants)
    directions = [generator.sample(FACTORS, len(FACTORS)) for _ in constants]
    size = arguments.group_size
    groups = [changes[start:start + size]
              for changes in (list(zip(constants, factors)) for factors in zip(*directions))
              for start in range(0, len(changes), size)][:arguments.max_groups]
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        checkouts: Queue[Checkout] = Queue()
        for checkout in executor.map(Checkout, (Path(directory, str(job)) for job in range(arguments.jobs))):
            checkouts.put(checkout)
        if failures := checkout.list_failures([], arguments.filter):
            raise SystemExit(f"error: these tests fail without any change: {', '.join(failures)}")
        results = [names for group_results in
                   executor.map(lambda group: measure_group(checkouts, group, arguments.filter), groups)
                   for names in group_results]
    print(f"\n{sum(map(bool, results))} of {len(results)} changes fail a test.")
    for name, count in Counter(name for names in results for name in names).most_common():
        print(f"- {name}: {count}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--list", action="store_true", help="print the constants, and run no test")
    parser.add_argument("--constants", default="", metavar="REGEX",
                        help="change only the constants whose line in --list matches")
    parser.add_argument("--filter", default="*", help="the value of --gtest_filter")
    parser.add_argument("--group-size", type=int, default=1,
                        help="test this many changes together, and singly only if they fail. That is faster, "
                             "but one change can mask another; default: 1")
    parser.add_argument("--max-groups", type=int, help="test only a random sample of the groups")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    if min(arguments.group_size, arguments.jobs) < 1:
        parser.error("--group-size and --jobs must be at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    constants: list[Constant] = []
    for part, patterns in SOURCE_PATTERNS.items():
        paths = sorted(path for pattern in patterns for path in REPOSITORY.glob(pattern))
        found = [constant for path in paths for constant in find_constants(path.relative_to(REPOSITORY))]
        named_count = sum(bool(constant.name) for constant in found)
        print(f"{part}: {named_count} named constants and {len(found) - named_count} literals")
        constants += found
    print(f"total: {len(constants)}\n", flush=True)
    constants = [constant for constant in constants if re.search(arguments.constants, str(constant))]
    if arguments.list:
        print(*constants, sep="\n")
    else:
        measure_sensitivity(constants, arguments)


if __name__ == "__main__":
    main()
