"""Fixtures of the end-to-end tests, which run the built programs on loopback."""
import pytest

pytest.register_assert_rewrite("harness")

from harness import Network  # noqa: E402


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path_factory, monkeypatch):
    """Keeps the routers' default state out of the user's home directory."""
    monkeypatch.delenv("STATE_DIRECTORY", raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def network(tmp_path):
    """Returns a Network with keys and without nodes. Everything that it starts ends with the test."""
    with Network(tmp_path) as empty_network:
        yield empty_network
