"""The tarball and the Debian package, unpacked outside the checkout, and the demo."""
import configparser
import json
import os
import re
import shlex
import time

import pytest

from harness import BUILD_DIRECTORY, RANKCAST, SOURCE_DIRECTORY, Daemon, run_command, run_rankcast, wait_until

BUILD_TIMEOUT_S = 900  # The scripts compile at the lowest priority, beside the other tests.

pytestmark = [
    pytest.mark.skipif(BUILD_DIRECTORY != SOURCE_DIRECTORY / "build", reason="the scripts use only build/"),
    pytest.mark.xdist_group("scripts"),  # Two scripts must not use the build directory at once.
]


@pytest.fixture(scope="module")
def package_paths(tmp_path_factory):
    result = run_command(SOURCE_DIRECTORY / "scripts/package", tmp_path_factory.mktemp("packages"),
                         timeout_s=BUILD_TIMEOUT_S)
    return dict(zip(["tarball", "deb"], result.stdout.splitlines()[-2:]))


@pytest.fixture(params=["tarball", "deb"])
def prefix(request, package_paths, tmp_path):
    if request.param == "deb":
        run_command("dpkg-deb", "--extract", package_paths["deb"], tmp_path)
    else:
        run_command("tar", "-xf", package_paths["tarball"], "--strip-components=1", "--one-top-level=usr",
                    cwd=tmp_path)
    return tmp_path / "usr"


def start_unit(network, prefix, role, settings):
    """Runs the command of the role's systemd unit, with its paths moved to the test's directories."""
    unit = configparser.ConfigParser()
    unit.read(prefix / f"lib/systemd/system/rankcast-{role}.service")
    assert unit["Service"]["User"] == "rankcast"
    config_path = network.make_path("config")
    config_path.write_text(f'listen = "127.0.0.1:0"\ntrust = ["{network.keys.public_key}"]\n'
                           f'identity = "{network.keys.enroll_node(config_path.name, role)}"\n{settings}\n')
    paths = {"/usr/bin/rankcast": prefix / "bin/rankcast", f"/etc/rankcast/{role}.toml": config_path}
    command = [paths.get(word, word) for word in shlex.split(unit["Service"]["ExecStart"])]
    daemon = network.start_process(*command, process_class=Daemon)
    daemon.wait_until_ready()
    return daemon.address


def build_example(prefix, example, program, library, directory):
    """Builds an installed example: in C++ and C with CMake, and in C with pkg-config."""
    example_directory = prefix / "share/doc/rankcast/examples" / example
    run_command("cmake", "-GNinja", "-S", example_directory, "-B", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", directory)
    flags = run_command("pkg-config", "--cflags", "--libs", library,
                        env=os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}).stdout
    run_command("cc", "-std=c99", "-Wall", "-Wextra", "-Werror", example_directory / f"{program}.c",
                *shlex.split(flags), f"-Wl,-rpath,{prefix}/lib", "-o", directory / "pkg_config")
    return [directory / name for name in (program, f"{program}_c", "pkg_config")]


def test_installed_product_publishes_and_fetches(network, prefix, mirror):
    origins = [start_unit(network, prefix, "origin", f'store = "store{index}"\norigin-count = 2')
               for index in range(2)]
    router = start_unit(network, prefix, "router", f"peer = {origins}")
    content, keys = network.create_content(3_000_000), network.keys
    run_command(prefix / "bin/rankcast", "publish", content.path, content.name, "--origin", origins[0],
                "--origin", origins[1], "--key", keys.private_key, "--network-key", keys.network_key)

    output_path = network.directory / "output"
    commands = [[prefix / "bin/rankcast", "fetch", content.name, "--via", router, "--trust", keys.public_key,
                 "--output", output_path]]
    launchers = build_example(prefix, "launcher", "launcher", "rankcast", network.make_path("launcher"))
    launchers.append(launchers[0].with_name("launcher_static"))
    assert "rankcast" not in run_command("readelf", "--dynamic", launchers[-1]).stdout
    run_command(prefix / "bin/rankcast", "mirror", mirror.directory, "--origin", origins[0], "--origin",
                origins[1], "--trust", keys.public_key, "--network-key", keys.network_key)
    commands += [[launcher, content.name, output_path, keys.public_key, path] for launcher in launchers
                 for path in (router, mirror.address)]
    for command in commands:
        run_command(*command, cwd=network.directory)
        assert output_path.read_bytes() == content.path.read_bytes()
        output_path.unlink()


@pytest.mark.parametrize("prefix", ["tarball"], indirect=True)
def test_installed_publish_library_ships_two_versions(network, prefix):
    origins = [origin.address for origin in network.start_origins()]
    router = network.start_router()
    ship_update, _, schedule_version = build_example(prefix, "studio", "ship_build", "rankcast-publish",
                                                     network.make_path("studio"))
    channel = network.create_content(2_000_000)
    identity_path = network.keys.enroll_node("ci", "publisher")
    arguments = [channel.name, network.keys.private_key, identity_path, *origins]
    run_command(schedule_version, str(int(time.time())), channel.path, "/game/1", *arguments)
    wait_until(lambda: json.loads(run_rankcast("list", "--via", router.address, "--json").stdout)["channels"],
               "the switch")
    network.fetch_content(channel, [router])
    channel.path.write_bytes(channel.path.read_bytes() + b"update")
    run_command(ship_update, channel.path, "/game/2", *arguments)
    network.fetch_content(channel, [router])
    run_command(schedule_version, str(int(time.time()) + 3600), channel.path, "/game/3", *arguments)
    assert network.fetch_content(channel, [network.start_router()])["name"] == "/game/2"
    result = run_command(schedule_version, str(int(time.time()) + 7200), channel.path, "/game/4", *arguments)
    assert "warning: " in result.stderr and "/game/3" in result.stderr


def list_version_nodes():
    release = re.search(r"\d+\.\d+", run_command(RANKCAST, "--version").stdout)[0]
    return {"RANKCAST_0", f"RANKCAST_CXX_{release}"}


@pytest.mark.parametrize("prefix", ["tarball"], indirect=True)
def test_tarball_needs_only_the_system_run_times_and_exports_only_the_api(prefix):
    namespaces = {"lib/librankcast.so": "rankcast::client::",
                  "lib/librankcast-publish.so": "rankcast::studio::"}
    for path in ["bin/rankcast", "bin/rankcast-testbed", *namespaces]:
        lines = run_command("ldd", prefix / path).stdout.splitlines()
        system_libraries = {line.split()[0] for line in lines if "=>" in line and str(prefix) not in line}
        assert system_libraries <= {"libc.so.6", "libm.so.6", "libgcc_s.so.1", "libstdc++.so.6"}
    for path, namespace in namespaces.items():
        symbols = run_command("nm", "-DCj", "--defined-only", prefix / path).stdout.splitlines()
        assert {name for name in symbols if namespace not in name and not name.startswith("rankcast_")
                and "for rankcast::client::Exception" not in name} == list_version_nodes()


def test_client_library_is_self_contained(prefix):
    shared_path, = prefix.glob("lib/**/librankcast.so")
    needed_names = re.findall(r"NEEDED.*\[([^.-]+)", run_command("readelf", "--dynamic", shared_path).stdout)
    assert set(needed_names) <= {"ld", "libc", "libm", "libgcc_s", "libstdc++"}
    shared_symbols = run_command("nm", "-Dj", "--defined-only", "--without-symbol-versions", shared_path)
    static_symbols = run_command("nm", "-gj", "--defined-only", shared_path.with_suffix(".a"))
    assert set(static_symbols.stdout.split()) == set(shared_symbols.stdout.split()) - list_version_nodes()


def test_debian_package_has_no_lintian_error(package_paths):
    run_command("lintian", "--allow-root", "--fail-on", "error", package_paths["deb"],
                timeout_s=BUILD_TIMEOUT_S)


@pytest.mark.parametrize("prefix", ["deb"], indirect=True)
def test_installed_files_are_hardened(prefix):
    for path in ["bin/rankcast", "lib/librankcast.so", "lib/librankcast-publish.so"]:
        text = run_command("readelf", "--wide", "--headers", "--dynamic", "--dyn-syms", prefix / path).stdout
        for pattern in [r"Type: +DYN", "GNU_RELRO", "BIND_NOW", "GNU_STACK.* RW ", "stack_chk_fail", "_chk@"]:
            assert re.search(pattern, text), f"{path} lacks {pattern}"


def test_demo_fetches_an_identical_file():
    run_command(SOURCE_DIRECTORY / "scripts/build", timeout_s=BUILD_TIMEOUT_S)
    assert "is identical" in run_command(SOURCE_DIRECTORY / "scripts/demo", "5MB").stdout
