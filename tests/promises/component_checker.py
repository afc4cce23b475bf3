"""The promises of components. Each check yields a description of each violation."""
from collections.abc import Iterator

from .checker import Check
from .history import EXIT_NOT_FOUND, Operation, TreeState
from .release_checker import ReleaseChecker
from .trees import get_secret

# A version's name is /COMPONENT/NUMBER. Of equal priorities, the last component in byte order wins.
PRIORITIES = {"game": 0, "expansion": 10, "language": 10, "demo": -5}


def get_component(name: str) -> str:
    return name.split("/")[1]


class ComponentChecker(ReleaseChecker):
    """The `files` of a failed command are those after the `recover` that follows it."""

    def _list_checks(self, kind: str) -> list[Check]:
        checks: list[Check] = [self.check_components, self.check_overrides, self.check_user_files]
        return {"fetch": [*checks, self.check_progress], "uninstall": checks}.get(kind, [])

    def _list_exit_codes(self, operation: Operation) -> set[int]:
        if operation.kind != "uninstall":
            return super()._list_exit_codes(operation)
        components = map(get_component, self._list_previous_versions(operation))
        return {0 if get_component(operation.name) in components else EXIT_NOT_FOUND}

    def _list_versions(self, files: TreeState) -> set[str]:
        """Each version has one file that no other has."""
        return {name for name in self._get_versions() if f"secrets/{get_secret(name)}" in files}

    def _list_previous_versions(self, operation: Operation) -> set[str]:
        earlier = self._list_earlier_operations(operation)
        return self._list_versions(earlier[0].files if earlier else {})

    def check_components(self, operation: Operation) -> Iterator[str]:
        """A command replaces or removes exactly its own component. If it fails, it may change nothing."""
        previous_names = self._list_previous_versions(operation)
        new_names = {name for name in previous_names if get_component(name) != get_component(operation.name)}
        new_names |= {operation.name} if operation.kind == "fetch" else set()
        names = self._list_versions(operation.files)
        if names != new_names and (operation.exit_code == 0 or names != previous_names):
            yield f"the output had {sorted(previous_names)}, and has {sorted(names)}"

    def check_overrides(self, operation: Operation) -> Iterator[str]:
        """The output has each file of its components from the highest priority, and no other file."""
        expected_files: TreeState = {}
        for name in sorted(self._list_versions(operation.files),
                           key=lambda name: (PRIORITIES[get_component(name)], name)):
            expected_files |= self._get_versions()[name]
        differences = {path for path, _ in expected_files.items() ^ operation.files.items()}
        if paths := differences - self._find_abandoned_probes(operation):
            yield f"{sorted(paths)} differ from the installed components"
