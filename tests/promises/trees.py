"""Random versions of a directory, and another program that changes an installation."""
import contextlib
import hashlib
import os
import random
import re
import shutil
from pathlib import Path

from .history import TreeState

FILE_SIZES_BYTES = [0, 10, 5000, 5000, 100_000, 1_100_000]
PATHS = [f"{directory}file{index}" for directory in ("", "data/", "data/maps/", "file0/")
         for index in range(4)]


def describe_entry(path: Path) -> str:
    if path.is_symlink():
        return f"link {path.readlink()}"
    kind = "executable" if path.stat().st_mode & 0o100 else "file"
    return f"{kind} {hashlib.sha256(path.read_bytes()).hexdigest()}"


def list_entries(root: Path) -> list[Path]:
    """Returns the files and links. It ignores a directory that vanishes meanwhile."""
    return sorted(Path(directory, name) for directory, _, names in os.walk(root) for name in names)


def describe_tree(root: Path) -> TreeState:
    return {str(path.relative_to(root)): describe_entry(path) for path in list_entries(root)
            if not path.name.startswith(".rankcast-components")}


def get_secret(name: str) -> str:
    """Returns the file name and incompressible text that only the version `name` has."""
    return hashlib.sha256(name.encode()).hexdigest()[:24]


def find_readable_secrets(root: Path, names: list[str]) -> list[str]:
    """Returns those of `names` whose secret is in a path or file under `root`."""
    found: set[str] = set()
    for path in list_entries(root):
        with contextlib.suppress(FileNotFoundError):
            data = bytes(path) + path.read_bytes()
            found.update(name for name in names if get_secret(name).encode() in data)
    return sorted(found)


def get_installed_path(relative_path: str) -> str:
    """Returns the path in the output that `relative_path` gets when a first installation renames `root`."""
    return re.sub(r"^\.\./[^/]+\.rankcast/root/", "", relative_path)


def clear_path(root: Path, path: Path) -> None:
    """Removes whatever prevents a new file at `path`, so files and directories replace each other."""
    for ancestor in [path, *path.parents]:
        if root in ancestor.parents and (ancestor.is_symlink() or ancestor.is_file()):
            ancestor.unlink()
    shutil.rmtree(path, ignore_errors=True)
    path.parent.mkdir(parents=True, exist_ok=True)


def change_paths(root: Path, generator: random.Random) -> None:
    """Adds, replaces, moves or removes one entry."""
    path, moved_path = (root / relative_path for relative_path in generator.sample(PATHS, 2))
    data = generator.randbytes(generator.choice(FILE_SIZES_BYTES))
    if moved_path.is_file() and generator.random() < 0.3:
        data = moved_path.read_bytes()
        moved_path.unlink()
    clear_path(root, path)
    variant = generator.random()
    if variant < 0.7:
        path.write_bytes(data)
        path.chmod(generator.choice([0o644, 0o755]))
    elif variant < 0.8:
        path.symlink_to(f"target{generator.randrange(3)}")


def write_version(root: Path, name: str, base_root: Path | None, generator: random.Random) -> None:
    """Half of the successors keep every path of their base, as a last-minute fix does."""
    if base_root:
        shutil.copytree(base_root, root, symlinks=True)
    else:
        root.mkdir()
        (root / "game").write_bytes(generator.randbytes(2_200_000))
        (root / "game").chmod(0o755)
    program = bytearray((root / "game").read_bytes())
    offset = generator.randrange(len(program))
    program[::50_000] = generator.randbytes(len(program[::50_000]))
    program[offset:offset] = generator.randbytes(100)
    (root / "game").write_bytes(program)
    if not base_root or generator.random() < 0.5:
        shutil.rmtree(root / "secrets", ignore_errors=True)
        for _ in range(5):
            change_paths(root, generator)
    (root / "secrets").mkdir(exist_ok=True)
    (root / "secrets" / get_secret(name)).write_bytes(get_secret(name).encode() + generator.randbytes(5000))


class Player:
    """Writes saves, replaces and removes installed files, and damages what a fetch has stored for later."""

    def __init__(self, output_path: Path, generator: random.Random) -> None:
        self.user_files: TreeState = {}
        self._output_path = output_path
        self._random = generator

    def change_file(self) -> str | None:
        """Returns the changed path relative to the output, or None if a fetch was in the way."""
        state_path = self._output_path.with_suffix(".rankcast")
        stored_paths = [path for name in ("staging", "root", "preload")
                        for path in list_entries(state_path / name)]
        path = self._output_path / self._random.choice([*PATHS, "game"])
        variant = self._random.random()
        try:
            if variant < 0.4 and stored_paths:
                path = self._random.choice(stored_paths)
                self._damage_file(path)
            elif variant < 0.7:
                path = path.with_name(f"save{self._random.randrange(10)}")
                if path.parent.name == "file0":  # A fetch refuses to replace a directory with saves.
                    return None
                self._write_user_file(path)
            elif variant < 0.9 and path.parent.name != "file0":
                self._write_user_file(path)
            else:
                path.unlink()
                self.user_files.pop(os.path.relpath(path, self._output_path), None)
        except OSError:
            return None
        relative_path = os.path.relpath(path, self._output_path)
        # The rename of a first installation may have moved the open file, so that the write was an edit.
        return relative_path if (state_path / "root").exists() else get_installed_path(relative_path)

    def _write_user_file(self, path: Path) -> None:
        temporary_path = self._output_path.with_name("user-file")
        temporary_path.write_bytes(self._random.randbytes(100))
        entry = describe_entry(temporary_path)
        temporary_path.replace(path)
        self.user_files[os.path.relpath(path, self._output_path)] = entry

    def _damage_file(self, path: Path) -> None:
        if self._random.random() < 0.3:
            path.unlink()
            return
        with path.open("r+b") as file:
            file.seek(self._random.randrange(path.stat().st_size + 1))
            file.write(self._random.randbytes(4))
