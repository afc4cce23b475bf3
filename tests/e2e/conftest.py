"""Fixtures of the end-to-end tests, which run the built programs on loopback."""
import pytest

pytest.register_assert_rewrite("harness")

from harness import Network  # noqa: E402


@pytest.fixture
def network(tmp_path):
    """Returns a Network with keys and without nodes. Everything that it starts ends with the test."""
    with Network(tmp_path) as empty_network:
        yield empty_network
