"""A pytest plugin that runs each test in its own network namespace, if the process has CAP_SYS_ADMIN."""
import ctypes

import pytest

from .processes import run_command
from .scheduling import get_group_name

CLONE_NEWNET = 0x40000000
CURRENT_GROUP_KEY = pytest.StashKey[str]()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """The tests of one xdist_group share a namespace, so that they can share the daemons of a fixture."""
    group_name = get_group_name(item)
    if item.session.stash.get(CURRENT_GROUP_KEY, None) == group_name:
        return
    item.session.stash[CURRENT_GROUP_KEY] = group_name
    # This moves the calling thread, whose new threads and processes inherit the namespace.
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        run_command("ip", "link", "set", "lo", "up")
