"""Calls the C APIs of librankcast and librankcast-publish, and compiles programs that link them."""

import ctypes
import os
import subprocess
import sys
from ctypes import (
    POINTER,
    Structure,
    byref,
    c_bool,
    c_char,
    c_char_p,
    c_double,
    c_int,
    c_size_t,
    c_uint64,
    c_void_p,
)
from functools import cache
from pathlib import Path

from harness import require_condition

(
    OK,
    OTHER_ERROR,
    INVALID_ARGUMENT,
    UNAVAILABLE,
    NOT_FOUND,
    UNTRUSTED,
    IO_ERROR,
    MISMATCH,
    CANCELLED,
    RUNNING,
) = range(10)
(
    MODE_INSTALL,
    MODE_VERIFY,
    MODE_PRELOAD,
    MODE_RESOLVE,
    MODE_INSPECT,
    MODE_MEMORY,
    MODE_STAGE,
    MODE_ESTIMATE,
) = range(8)
PHASE_RESOLVING, PHASE_SCANNING, PHASE_DOWNLOADING, PHASE_VERIFYING, PHASE_COMMITTING = range(5)


def get_build_directory():
    return Path(os.environ.get("RANKCAST_BUILD_DIRECTORY") or Path(sys.argv[1]).absolute().parents[1])


def get_library_path(name):
    path = get_build_directory() / "lib" / f"lib{name}.so"
    require_condition(path.exists(), f"{path} does not exist; build it, or set RANKCAST_BUILD_DIRECTORY")
    return path


def compile_program(name, source, language="c", library="rankcast"):
    """Compiles `source` against the shared library, and returns the path of the program."""
    directory = get_library_path(library).parent
    compiler = ["gcc", "-D_GNU_SOURCE"] if language == "c" else ["g++", "-std=c++17"]
    subprocess.run(
        [
            *compiler,
            "-g",
            f"-x{language}",
            "-",
            "-o",
            name,
            f"-I{get_build_directory().parent}/include",
            f"-L{directory}",
            f"-Wl,-rpath,{directory}",
            f"-l{library}",
            "-pthread",
        ],
        input=source,
        text=True,
        check=True,
    )
    return Path(name).absolute()


class Progress(Structure):
    _fields_ = [
        ("is_resolved", c_bool),
        ("size_bytes", c_uint64),
        ("verified_bytes", c_uint64),
        ("resumed_bytes", c_uint64),
        ("elapsed_s", c_double),
        ("path_count", c_size_t),
        ("content_id", c_char * 65),
        ("sha256", c_char * 65),
    ]


class Release(Structure):
    _fields_ = [
        ("name", c_char * 513),
        ("channel_version", c_uint64),
        ("is_embargoed", c_bool),
        ("release_time_us", c_uint64),
        ("is_waiting", c_bool),
    ]


class PathProgress(Structure):
    _fields_ = [
        ("state", c_int),
        ("bytes_received", c_uint64),
        ("bytes_sent", c_uint64),
        ("problem", c_char * 256),
    ]


class PathDetails(Structure):
    _fields_ = [("uses_tcp", c_bool), ("router", c_char * 64), ("label", c_char * 256)]


class FetchState(Structure):
    _fields_ = [
        ("phase", c_int),
        ("has_download_bytes", c_bool),
        ("has_disk_bytes", c_bool),
        ("is_confirmed_by_origins", c_bool),
        ("download_bytes", c_uint64),
        ("disk_bytes", c_uint64),
    ]


class Turn(Structure):
    _fields_ = [
        ("is_ordered", c_bool),
        ("is_waiting", c_bool),
        ("start_delay_s", c_double),
        ("finish_delay_s", c_double),
    ]


class NameInfo(Structure):
    _fields_ = [
        ("publish_time_us", c_uint64),
        ("publisher_key", c_char * 65),
        ("has_size", c_bool),
        ("size_bytes", c_uint64),
        ("entry_count", c_uint64),
        ("is_directory", c_bool),
        ("sha256", c_char * 65),
    ]


ProgressCallback = ctypes.CFUNCTYPE(None, c_void_p, POINTER(Progress))
OutcomeCallback = ctypes.CFUNCTYPE(None, c_void_p, c_int, c_char_p)
StringList = POINTER(c_char_p)


class Options(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("name", c_char_p),
        ("output_path", c_char_p),
        ("paths", StringList),
        ("trusted_key_files", StringList),
        ("trusted_key_pems", StringList),
        ("timeout_s", c_double),
        ("deadline_s", c_double),
        ("rate_limit_bps", c_double),
        ("on_progress", ProgressCallback),
        ("on_outcome", OutcomeCallback),
        ("user_data", c_void_p),
        ("mode", c_int),
        ("waits_for_release", c_bool),
        ("after_channel_version", c_uint64),
        ("state_directory", c_char_p),
        ("window_limit_bytes", c_uint64),
        ("max_memory_bytes", c_uint64),
        ("trusted_key_prefixes", StringList),
        ("path_labels", StringList),
    ]


def make_string_list(values):
    return (c_char_p * (len(values) + 1))(*(str(value).encode() for value in values), None)


def convert_structure(structure):
    values = {name: getattr(structure, name) for name, _ in structure._fields_}
    return {name: value.decode() if isinstance(value, bytes) else value for name, value in values.items()}


@cache
def load_client_library():
    library = ctypes.CDLL(str(get_library_path("rankcast")))
    library.rankcast_get_error_message.restype = c_char_p
    library.rankcast_get_damaged_path.restype = library.rankcast_get_displaced_path.restype = c_char_p
    library.rankcast_is_update_in_progress.restype = c_bool
    return library


def get_error_message():
    return " ".join(
        load_client_library().rankcast_get_error_message().decode().replace(f"{os.getcwd()}/", "").split()
    )


def create_client():
    client = c_void_p()
    require_condition(
        load_client_library().rankcast_create_client(byref(client)) == OK, "cannot create a client"
    )
    return client


class Fetch:
    """A rankcast_fetch. `status` is RUNNING until wait_for_outcome() has seen the end, or the start
    has failed."""

    def __init__(
        self,
        name,
        paths,
        output=None,
        client=None,
        keys=("keys/publisher.pub",),
        on_progress=None,
        timeout_s=8,
        **fields,
    ):
        self.library, self.handle = load_client_library(), c_void_p()
        self.options = Options(
            struct_size=ctypes.sizeof(Options),
            name=name.encode(),
            output_path=output and str(output).encode(),
            paths=make_string_list(paths),
            trusted_key_files=make_string_list(keys),
            timeout_s=timeout_s,
            **fields,
        )
        if on_progress:
            self.options.on_progress = ProgressCallback(
                lambda _, progress: on_progress(self, progress.contents)
            )
        arguments = byref(self.options), byref(self.handle)
        status = (
            self.library.rankcast_start_client_fetch(client, *arguments)
            if client
            else self.library.rankcast_start_fetch(*arguments)
        )
        self.status, self.message = (RUNNING, "") if status == OK else (status, get_error_message())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy_fetch()

    def destroy_fetch(self):
        self.library.rankcast_destroy_fetch(self.handle)
        self.handle = c_void_p()

    def wait_for_outcome(self, timeout_s=None):
        if self.handle:
            self.status = self.library.rankcast_wait_for_fetch(
                self.handle, -1 if timeout_s is None else int(timeout_s * 1000)
            )
            self.message = "" if self.status in (OK, RUNNING) else get_error_message()
        return self.status

    def format_outcome(self):
        return f"status {self.status}" + (f" ({self.message})" if self.message else "")

    def read_structure(self, function, structure, *arguments):
        return (
            convert_structure(structure)
            if function(self.handle, *arguments, byref(structure)) == OK
            else None
        )

    def get_progress(self):
        return self.read_structure(self.library.rankcast_get_progress, Progress())

    def get_state(self):
        return self.read_structure(self.library.rankcast_get_fetch_state, FetchState())

    def get_turn(self):
        return self.read_structure(self.library.rankcast_get_turn, Turn())

    def get_release(self):
        return self.read_structure(self.library.rankcast_get_release, Release())

    def get_name_info(self):
        return self.read_structure(self.library.rankcast_get_name_info, NameInfo())

    def get_path_progress(self, index=0):
        return self.read_structure(self.library.rankcast_get_path_progress, PathProgress(), c_size_t(index))

    def get_path_details(self, index=0):
        return self.read_structure(self.library.rankcast_get_path_details, PathDetails(), c_size_t(index))

    def get_data(self):
        data, size_bytes = c_void_p(), c_size_t()
        if self.library.rankcast_get_data(self.handle, byref(data), byref(size_bytes)) != OK:
            return None
        return ctypes.string_at(data, size_bytes.value) if size_bytes.value else b""

    def pause_transfer(self):
        return self.library.rankcast_pause_fetch(self.handle)

    def resume_transfer(self):
        return self.library.rankcast_resume_fetch(self.handle)

    def cancel_transfer(self):
        return self.library.rankcast_cancel_fetch(self.handle)

    def add_path(self, path):
        index = c_size_t()
        self.library.rankcast_add_path(self.handle, str(path).encode(), byref(index))
        return index.value

    def remove_path(self, index):
        return self.library.rankcast_remove_path(self.handle, c_size_t(index))

    def set_rate_limit(self, rate_limit_bps):
        return self.library.rankcast_set_rate_limit(self.handle, c_double(rate_limit_bps))


class PublishProgress(Structure):
    _fields_ = [
        ("phase", c_char_p),
        ("completed_bytes", c_uint64),
        ("total_bytes", c_uint64),
        ("stall_reason", c_char_p),
    ]


PublishProgressCallback = ctypes.CFUNCTYPE(c_bool, c_void_p, POINTER(PublishProgress))
WarningCallback = ctypes.CFUNCTYPE(None, c_void_p, c_char_p)


class PublisherOptions(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("origins", StringList),
        ("private_key_path", c_char_p),
        ("identity_path", c_char_p),
        ("network_key_path", c_char_p),
        ("timeout_s", c_double),
        ("on_progress", PublishProgressCallback),
        ("on_warning", WarningCallback),
        ("user_data", c_void_p),
    ]


class PublishRequest(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("source_path", c_char_p),
        ("name", c_char_p),
        ("base_names", StringList),
        ("is_embargoed", c_bool),
        ("compression_level", c_int),
        ("trusted_key_files", StringList),
        ("product", c_char_p),
        ("component", c_char_p),
        ("adopted_names", StringList),
        ("priority", POINTER(c_int)),
        ("excluded_patterns", StringList),
    ]


class Publication(Structure):
    _fields_ = [
        ("content_id", c_char * 65),
        ("size_bytes", c_uint64),
        ("stored_bytes", c_uint64),
        ("update_bytes", c_uint64),
    ]


@cache
def load_publish_library():
    library = ctypes.CDLL(str(get_library_path("rankcast-publish")))
    library.rankcast_get_publisher_error_message.restype = c_char_p
    return library


class Publisher:
    """A rankcast_publisher. Each method returns a status; get_error_message() explains a failure."""

    def __init__(self, origins, on_progress=None, timeout_s=8, must_succeed=True):
        self.library, self.handle, self.warnings = load_publish_library(), c_void_p(), []
        self.options = PublisherOptions(
            struct_size=ctypes.sizeof(PublisherOptions),
            origins=make_string_list(origins),
            private_key_path=b"keys/publisher.key",
            network_key_path=b"keys/network.key",
            timeout_s=timeout_s,
            on_warning=WarningCallback(lambda _, message: self.warnings.append(message.decode())),
        )
        if on_progress:
            self.options.on_progress = PublishProgressCallback(
                lambda _, progress: on_progress(convert_structure(progress.contents))
            )
        self.status = self.library.rankcast_create_publisher(byref(self.options), byref(self.handle))
        require_condition(
            self.status == OK or not must_succeed, f"rankcast_create_publisher: {self.get_error_message()}"
        )

    def get_error_message(self):
        return " ".join(self.library.rankcast_get_publisher_error_message().decode().split())

    def publish_version(self, source, name, base_names=(), publication=None, **fields):
        if Path(source or "missing").is_dir():
            fields = {"product": b"starfall", "component": b"game", **fields}
        request = PublishRequest(
            struct_size=ctypes.sizeof(PublishRequest),
            source_path=str(source).encode(),
            name=name.encode(),
            base_names=make_string_list(base_names),
            **fields,
        )
        return self.library.rankcast_publish_version(
            self.handle, byref(request), publication and byref(publication)
        )

    def unpublish_name(self, name):
        return self.library.rankcast_unpublish_name(self.handle, name.encode())

    def release_name(self, name, release_time_us=0):
        return self.library.rankcast_release_name(self.handle, name.encode(), c_uint64(release_time_us))

    def set_channel(self, channel, name, version=None):
        return self.library.rankcast_set_channel(
            self.handle, channel.encode(), name.encode(), None if version is None else byref(version)
        )
