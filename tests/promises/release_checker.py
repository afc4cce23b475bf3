"""Checks a History of the releases profile. Each check yields a description of each violation."""
import dataclasses
import math
from collections.abc import Iterator

from .checker import Check, Checker, Violation
from .history import (EXIT_CONFLICT, EXIT_LOCAL_ERROR, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_UNTRUSTED,
                      Operation, TreeState)
from .reachability import list_origins, measure_stall
from .trees import get_installed_path, get_secret

STUDIO_KINDS = ["publish", "unpublish", "release", "channel set"]
CONSOLE_KINDS = ["fetch", "verify", "list", "commit", "discard", "recover"]
# A temporary entry of docs/updates.md. It is in the output only between two renames.
RENAME_PROBE_NAME = ".rankcast-staging-renamed-probe"


def can_install(operation: Operation) -> bool:
    options = set(operation.command)
    return operation.kind == "commit" or (
        operation.kind == "fetch" and ("--wait" in options or not options & {"--preload", "--stage"}))


def find_differences(files: TreeState, expected_files: TreeState) -> set[str]:
    return {path for path, entry in expected_files.items() if files.get(path) != entry}


class ReleaseChecker(Checker):
    def measure_stall(self, fetch: Operation) -> float:
        """Returns how long, within the timeout that ended `fetch`, each origin had a live path to it."""
        if fetch.exit_code != EXIT_UNAVAILABLE or "--wait" in fetch.command or self._can_be_absent(fetch):
            return 0  # A wait ends at its deadline, and a denial needs a quorum.
        last_part = dataclasses.replace(fetch, start_s=fetch.end_s - fetch.timeout_s)
        origins = list_origins(self._history)
        return min(measure_stall(self._history, last_part, {origin}) for origin in origins)

    def _can_be_absent(self, fetch: Operation) -> bool:
        """A name under embargo is not absent. Only `--force` withdraws the target of the preload channel."""
        if fetch.name.endswith("/live"):
            return False
        creations = [change for kind in ("publish", "channel set")
                     for change in self._history.find_operations(kind, fetch.name)]
        if not any(change.exit_code == 0 and change.end_s < fetch.start_s for change in creations):
            return True
        return any(unpublish.start_s < fetch.end_s
                   and any(unpublish.name in (change.name, *change.command) for change in creations)
                   for unpublish in self._history.find_operations("unpublish")
                   if unpublish.name == fetch.name or "--force" in unpublish.command)

    def _list_checks(self, kind: str) -> list[Check]:
        if kind in STUDIO_KINDS:
            return []
        if kind not in CONSOLE_KINDS:
            return [self.check_channel]
        return [self.check_channel, self.check_embargo, self.check_progress, self.check_installation,
                self.check_whole_version, self.check_user_files, self.check_verification]

    def _check_name_history(self) -> list[Violation]:
        return [Violation("channel", f"the live channel has not switched to {name} at its release")
                for name in self._history.missed_switches]

    def _get_versions(self) -> dict[str, TreeState]:
        return {publish.name: publish.files for publish in self._history.find_operations("publish")}

    def _list_earlier_operations(self, operation: Operation) -> list[Operation]:
        """Returns the commands on the same output, the latest first."""
        return [other for other in reversed(self._history.operations)
                if operation.output and other.output == operation.output
                and other.start_s < operation.start_s]

    def _find_changed_paths(self, operation: Operation) -> set[str]:
        """Returns what the player has changed since the start of the last successful fetch that installs."""
        paths = set(operation.changed_paths)
        for other in self._list_earlier_operations(operation):
            paths.update(other.changed_paths)
            if other.kind == "fetch" and can_install(other) and other.exit_code == 0:
                break
        return paths

    def _find_abandoned_probes(self, operation: Operation) -> set[str]:
        """Returns the probes that killed commands have left, and that no later fetch had to remove."""
        paths: set[str] = set()
        for other in [operation, *self._list_earlier_operations(operation)]:
            if other.kind == "fetch" and can_install(other) and other.exit_code == 0:
                break
            if other.exit_code < 0:
                paths.update(path for path in other.files if path.split("/")[-1] == RENAME_PROBE_NAME)
        return paths

    def _get_release_interval(self, name: str) -> tuple[float, float]:
        """Returns the earliest time at which `name` can be public, and the time from which it must be."""
        publishes = self._history.find_operations("publish", name)
        is_embargoed = any("--embargo" in publish.command for publish in publishes)
        changes = self._history.find_operations("release", name) if is_embargoed else publishes
        return (min((max(change.start_s, change.release_s) for change in changes), default=math.inf),
                min((change.end_s for change in changes if change.exit_code == 0 and not change.release_s),
                    default=math.inf))

    def _list_exit_codes(self, operation: Operation) -> set[int]:
        """A live channel has no gap, and neither has a public name until its unpublish."""
        codes = {0, EXIT_UNAVAILABLE} if operation.targets else {0}
        if self._find_changed_paths(operation):
            codes.add(EXIT_LOCAL_ERROR)
        if operation.kind == "commit":
            codes.add(EXIT_NOT_FOUND)
        if operation.kind == "verify":
            codes |= {EXIT_CONFLICT} if operation.files else {EXIT_CONFLICT, EXIT_LOCAL_ERROR}
        if operation.kind in ("fetch", "verify") and not operation.name.endswith("/live"):
            if any(unpublish.start_s < operation.end_s
                   for unpublish in self._history.find_operations("unpublish", operation.name)):
                codes.add(EXIT_NOT_FOUND)
            if operation.start_s < self._get_release_interval(operation.name)[1]:
                codes |= {EXIT_NOT_FOUND, EXIT_UNTRUSTED}
        return codes

    def check_embargo(self, operation: Operation) -> Iterator[str]:
        """A console can read a secret only if a public version has it, and lists only public names."""
        public_versions = {name: files for name, files in self._get_versions().items()
                           if self._get_release_interval(name)[0] < operation.end_s}
        for name in operation.readable_names:
            if not any(f"secrets/{get_secret(name)}" in files for files in public_versions.values()):
                yield f"the console's disk has the secret of {name}"
        for row in [*operation.report.get("publications", []), *operation.report.get("channels", [])]:
            if row["name"] not in public_versions:
                yield f"the listing has {row['name']}"

    def check_channel(self, operation: Operation) -> Iterator[str]:
        if (version := operation.report.get("channel_version")) is None:
            return
        name = operation.report["name"]
        changes = self._history.find_operations("channel set", operation.name)
        if not any(name in change.command and change.start_s < operation.end_s for change in changes):
            yield f"no command has set the channel to {name}"
        if operation.name.endswith("/live") and operation.end_s < self._get_release_interval(name)[0]:
            yield f"the live channel shows {name} before its release"
        if any(change.report.get("channel_version") == version and change.report["name"] != name
               and "--at-release" not in change.command for change in changes):
            yield f"version {version} was acknowledged with another target than {name}"
        known = [other for other in self._list_earlier_operations(operation)
                 if other.kind == operation.kind == "fetch" and other.name == operation.name]
        if operation.report.get("confirmed_by_origins"):
            known += [change for change in changes
                      if change.end_s < operation.start_s and "--at-release" not in change.command]
        known_version = max((other.report.get("channel_version", 0) for other in known), default=0)
        if version < known_version:
            yield f"the channel went back from version {known_version} to {version}"

    def _matches_version(self, operation: Operation, name: str, ignored_paths: set[str]) -> bool:
        """Whether the output has the files of `name`, and no published file at any other path."""
        versions = self._get_versions()
        obsolete_paths = {path for files in versions.values() for path, entry in files.items()
                          if path not in versions[name] and operation.files.get(path) == entry}
        return find_differences(operation.files, versions[name]) | obsolete_paths <= ignored_paths

    def check_installation(self, operation: Operation) -> Iterator[str]:
        """A commit installs what the last `--stage` has reported, unless that one failed."""
        if operation.exit_code != 0 or not can_install(operation):
            return
        stages = [other for other in self._list_earlier_operations(operation) if "--stage" in other.command]
        names = [name for fetch in ([operation] if operation.kind == "fetch" else stages[:1])
                 for name in ([fetch.report["name"]] if fetch.report else self._get_versions())]
        if not any(self._matches_version(operation, name, set(operation.changed_paths)) for name in names):
            yield f"the output is none of {names}"

    def check_whole_version(self, operation: Operation) -> Iterator[str]:
        """Only an installation changes the output, and its recovery leaves the old state or a version."""
        earlier = self._list_earlier_operations(operation)
        if can_install(operation):
            return
        # A first installation that has detected a write after its rename fails, but stays in place.
        ignored_paths = set(map(get_installed_path, operation.changed_paths))
        ignored_paths |= self._find_abandoned_probes(operation)
        if operation.kind == "recover" and earlier and can_install(earlier[0]):
            ignored_paths.update(map(get_installed_path, earlier.pop(0).changed_paths))
            if any(self._matches_version(operation, name, ignored_paths) for name in self._get_versions()):
                return
        previous_files = earlier[0].files if earlier else {}
        if paths := {path for path, _ in previous_files.items() ^ operation.files.items()} - ignored_paths:
            yield f"{sorted(paths)} have changed"

    def check_user_files(self, operation: Operation) -> Iterator[str]:
        earlier = self._list_earlier_operations(operation)
        if paths := set(operation.lost_paths) - set(earlier[0].lost_paths if earlier else []):
            yield f"the player's {sorted(paths)} are neither in the output nor displaced"

    def check_verification(self, operation: Operation) -> Iterator[str]:
        if operation.kind == "verify" and operation.exit_code == 0:
            expected_files = self._get_versions()[operation.report["name"]]
            if paths := find_differences(operation.files, expected_files) - set(operation.changed_paths):
                yield f"{sorted(paths)} differ from the verified version"
