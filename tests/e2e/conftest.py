"""Fixtures of the end-to-end tests, which run the built programs on loopback."""
import os
import shutil

import pytest

pytest.register_assert_rewrite("harness")

from harness import Network  # noqa: E402
from harness.mirror import Mirror, create_certificate  # noqa: E402


def pytest_configure(config):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]  # A test uses no proxy but its own.
    for name in ("harness.isolation", "harness.outcomes", "harness.scheduling"):
        config.pluginmanager.import_plugin(name)


def pytest_report_teststatus(report):
    """Names a failed test at once, because pytest's summary can come minutes later."""
    if report.failed and report.when == "call":
        return "failed", f"\nFAILED {report.nodeid}\n", "FAILED"


def remove_unless_failed(directory, request):
    """Yields `directory`, and then removes it unless a test has failed. One run writes over 10 GB."""
    failure_count = request.session.testsfailed
    yield directory
    if request.session.testsfailed == failure_count:
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def tmp_path(tmp_path, request):
    yield from remove_unless_failed(tmp_path, request)


@pytest.fixture(scope="session", autouse=True)
def remove_shared_directories(tmp_path_factory, request):
    yield from remove_unless_failed(tmp_path_factory.getbasetemp(), request)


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


@pytest.fixture
def mirror(network, monkeypatch):
    """Returns an empty Mirror with its server, which the test's consoles trust."""
    certificate_path = create_certificate(network.directory)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
    return Mirror(network, certificate_path).start_server()
