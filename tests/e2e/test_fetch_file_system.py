"""rankcast fetch: permissions, capacity, and file systems that lack some operations."""
import errno
import os
import resource
import stat
import struct

import pytest

from harness import RANKCAST, run_command, wait_until
from harness.fail_system_calls import make_failure_prefix

SIZE_BYTES = 4 << 20
STAGING_NAME = "output.rankcast-part"
OTHER_ID = 1234
ACL_ATTRIBUTE = "system.posix_acl_access"
OPTIONAL_CALLS = ("flock,fallocate,fadvise64,sync_file_range,fsync,fdatasync,fchown,fchmod,fstatfs,"
                  "ftruncate,listxattr,getxattr,fgetxattr,fsetxattr,fremovexattr")
NO_LOCK_PREFIX = make_failure_prefix("flock", errno.ENOLCK)
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the owner of a file needs root")


class Console:
    """Fetches one content to one output, which already exists."""

    def __init__(self, network):
        self._network = network
        self._origin = network.start_origins()[0]
        self.content = network.publish_content(SIZE_BYTES)
        self.output_path = network.make_path("fetch") / "output"
        self.output_path.parent.mkdir()
        self.output_path.write_text("previous release")
        self.staging_path = self.output_path.with_name(STAGING_NAME)

    def start_fetch(self, command_prefix=(), content=None, relay=None):
        return self._network.start_fetch(content or self.content, [relay or self._origin],
                                         output_path=self.output_path, command_prefix=command_prefix)

    def start_stalled_fetch(self, command_prefix=()):
        """Returns a fetch that has staged part of the content, and the relay that blocks it."""
        relay = self._network.start_relay(self._origin, byte_limit=0.8 * SIZE_BYTES)
        fetch = self.start_fetch(command_prefix, relay=relay)
        wait_until(lambda: relay.is_blocked() and self._get_staged_bytes() > 1 << 20, "a partly staged fetch")
        return fetch, relay

    def list_files(self):
        return os.listdir(self.output_path.parent)

    def _get_staged_bytes(self):
        return sum(path.stat().st_size for path in self.output_path.parent.glob(f"{STAGING_NAME}*"))


@pytest.fixture
def console(network):
    return Console(network)


def get_permissions(path):
    status = path.stat()
    return stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid


def set_acl_with_reader(path, attribute):
    """Sets user::rw-, user:OTHER_ID:r--, group::---, mask::r--, other::---."""
    entries = [(0x01, 6, -1), (0x02, 4, OTHER_ID), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(path, attribute, acl)
        os.setxattr(path, "user.channel", b"beta")
    except OSError as error:
        pytest.skip(f"the file system has no extended attributes: {error}")
    return acl


@requires_root
@pytest.mark.parametrize("mode", [0o600, 0o444, 0o6750], ids=oct)
def test_replaced_output_keeps_its_mode_and_owner(console, mode):
    os.chown(console.output_path, OTHER_ID, OTHER_ID)
    console.output_path.chmod(mode)
    fetch, relay = console.start_stalled_fetch()
    assert get_permissions(console.staging_path) == (mode & 0o777 | 0o600, 0, OTHER_ID)
    relay.remove_limit()
    fetch.wait_for_success()
    assert get_permissions(console.output_path) == (mode, OTHER_ID, OTHER_ID)


@requires_root
def test_another_group_gains_no_access_if_the_owner_cannot_be_kept(console):
    os.chown(console.output_path, OTHER_ID, OTHER_ID)
    console.output_path.chmod(0o6774)
    console.start_fetch(UNPRIVILEGED_PREFIX).wait_for_success()
    assert get_permissions(console.output_path) == (0o744, 0, 0)


def test_staging_file_is_private_from_its_creation(console):
    console.output_path.chmod(0o600)
    console.start_fetch(make_failure_prefix("fchmod", 0)).wait_for_success()
    assert get_permissions(console.output_path)[0] == 0o600


def test_read_only_staging_file_of_an_interrupted_commit_is_resumed(console):
    console.staging_path.write_bytes(console.content.path.read_bytes())
    for path in (console.staging_path, console.output_path):
        path.chmod(0o444)
    assert console.start_fetch(UNPRIVILEGED_PREFIX).wait_for_success()["resumed_bytes"] == SIZE_BYTES
    assert get_permissions(console.output_path)[0] == 0o444


def test_replaced_output_keeps_its_acl_and_extended_attributes(console):
    acl = set_acl_with_reader(console.output_path, ACL_ATTRIBUTE)
    console.start_fetch().wait_for_success()
    assert os.getxattr(console.output_path, ACL_ATTRIBUTE) == acl
    assert os.getxattr(console.output_path, "user.channel") == b"beta"


def test_replaced_output_does_not_inherit_a_default_acl(console):
    set_acl_with_reader(console.output_path.parent, "system.posix_acl_default")
    console.start_fetch().wait_for_success()
    assert ACL_ATTRIBUTE not in os.listxattr(console.output_path)


def test_symbolic_link_at_the_staging_path_is_not_followed(console, tmp_path):
    target_path = tmp_path / "target"
    target_path.write_text("unrelated")
    console.staging_path.symlink_to(target_path)
    console.start_fetch().wait_for_exit(6)
    assert target_path.read_text() == "unrelated"


@pytest.mark.parametrize("command_prefix, expected_message", [
    (["prlimit", f"--fsize={SIZE_BYTES - 1}"], "File too large"),
    (make_failure_prefix("fallocate", errno.ENOSPC), "No space left on device"),
    (make_failure_prefix("fallocate", errno.EDQUOT), "Disk quota exceeded")])
def test_lack_of_capacity_is_reported_before_any_data(console, command_prefix, expected_message):
    fetch = console.start_fetch(command_prefix)
    fetch.wait_for_exit(6)
    assert f"reserve {SIZE_BYTES} bytes for {console.staging_path}: {expected_message}" in fetch.read_stderr()
    assert (console.list_files(), console.output_path.read_text()) == (["output"], "previous release")


def test_missing_free_space_is_named(network, console):
    command_prefix = [*network.create_namespace().command_prefix, "--mount"]
    command_prefix.remove("--net")
    run_command(*command_prefix, "mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", console.output_path.parent)
    fetch = console.start_fetch(command_prefix)
    fetch.wait_for_exit(6)
    assert f"No space left on device ({1 << 20} more bytes must be free)" in fetch.read_stderr()


def test_write_error_exits_6_and_resumes(console):
    fetch, relay = console.start_stalled_fetch()
    resource.prlimit(fetch.popen.pid, resource.RLIMIT_FSIZE, (SIZE_BYTES - 1, SIZE_BYTES - 1))
    relay.remove_limit()
    fetch.wait_for_exit(6)
    assert f"cannot write {console.staging_path}: File too large" in fetch.read_stderr()
    assert console.output_path.read_text() == "previous release"
    assert console.start_fetch().wait_for_success()["resumed_bytes"] > 0


@pytest.mark.parametrize("error_number", [errno.ENOSYS, errno.ENOTSUP, errno.EINVAL])
def test_fetch_needs_no_optional_operation(console, error_number):
    for expected_resumed_bytes in (0, SIZE_BYTES):
        report = console.start_fetch(make_failure_prefix(OPTIONAL_CALLS, error_number)).wait_for_success()
        assert (report["resumed_bytes"], console.list_files()) == (expected_resumed_bytes, ["output"])


@pytest.mark.parametrize("call_name", ["fsync", "fdatasync"])
def test_failed_sync_is_an_error(console, call_name):
    console.start_fetch(make_failure_prefix(call_name, errno.EIO)).wait_for_exit(6)


def test_killed_fetch_resumes_without_locks(console):
    console.start_stalled_fetch(NO_LOCK_PREFIX)[0].kill()
    assert console.start_fetch(NO_LOCK_PREFIX).wait_for_success()["resumed_bytes"] > 0
    assert console.list_files() == ["output"]


@pytest.mark.parametrize("first_prefix, second_prefix", [
    (NO_LOCK_PREFIX, NO_LOCK_PREFIX), ([], NO_LOCK_PREFIX), (make_failure_prefix("flock", 0),) * 2])
def test_concurrent_fetches_without_locks_do_not_mix_contents(network, console, first_prefix, second_prefix):
    first, relay = console.start_stalled_fetch(first_prefix)
    second = console.start_fetch(second_prefix, network.publish_content(SIZE_BYTES))
    second.wait_for_exit()
    relay.remove_limit()
    first.wait_for_exit(6)
    assert "by another fetch" in first.read_stderr()
    second.wait_for_success()
    assert console.list_files() == ["output"]


@pytest.mark.parametrize("call_name, expected_message", [
    ("flock", "cannot lock"), ("fsync", "cannot make changes durable"),
    ("fdatasync", "cannot make changes durable")])
def test_origin_refuses_a_store_without_locks_or_syncs(network, call_name, expected_message):
    result = run_command(*make_failure_prefix(call_name, errno.ENOSYS), RANKCAST, "origin", "--listen",
                         "127.0.0.1:0", "--store", network.make_path("store"), "--origin-count", 2, "--trust",
                         network.keys.public_key, "--network-key", network.keys.network_key, expected_code=6)
    assert expected_message in result.stderr
