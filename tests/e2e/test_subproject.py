"""A launcher that builds the library from a git URL with FetchContent."""
import os
import shutil
import subprocess

import pytest

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command

pytestmark = pytest.mark.skipif(BUILD_DIRECTORY != SOURCE_DIRECTORY / "build", reason="it has its own build")

PARENT_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(game LANGUAGES C CXX)
include(FetchContent)
FetchContent_Declare(rankcast GIT_REPOSITORY file://${REPOSITORY} GIT_TAG main)
FetchContent_MakeAvailable(rankcast)
if(CMAKE_BUILD_TYPE OR CMAKE_PROJECT_VERSION OR CMAKE_CXX_STANDARD OR TARGET rankcast_program)
  message(FATAL_ERROR "rankcast has changed its parent")
endif()
add_executable(launcher ${rankcast_SOURCE_DIR}/examples/launcher/launcher.cpp)
target_link_libraries(launcher PRIVATE rankcast::rankcast)
set_target_properties(launcher PROPERTIES INSTALL_RPATH $ORIGIN/../lib)
add_executable(static_launcher ${rankcast_SOURCE_DIR}/examples/launcher/launcher.cpp)
target_link_libraries(static_launcher PRIVATE rankcast::static)
install(TARGETS launcher rankcast_shared)
"""


def create_repository(directory):
    for name in ["cmake", "examples", "include", "src"]:
        shutil.copytree(SOURCE_DIRECTORY / name, directory / name)
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", directory)
    for arguments in [["init", "--initial-branch=main"], ["add", "."], ["commit", "--message=Test"]]:
        run_command("git", "-c", "user.name=Test", "-c", "user.email=test@example.org", *arguments,
                    cwd=directory)


def test_parent_builds_and_installs_only_its_launcher_and_the_library(network):
    repository, project, build, prefix = map(network.make_path, ["repository", "project", "build", "prefix"])
    create_repository(repository)
    project.mkdir()
    (project / "CMakeLists.txt").write_text(PARENT_PROJECT)
    run_command("cmake", "-GNinja", "-S", project, "-B", build, f"-DREPOSITORY={repository}",
                "-DCMAKE_UNITY_BUILD=ON", "-DCMAKE_INSTALL_LIBDIR=lib",
                *(f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON"
                  for name in ["GTest", "CLI11", "tomlplusplus", "spdlog"]))
    # On few cores, this takes longer than the timeout of run_command().
    subprocess.run(["nice", "cmake", "--build", build, "--parallel", os.environ.get("JOBS", "4")], check=True)
    run_command("cmake", "--install", build, "--prefix", prefix)
    assert not {"CPackConfig.cmake", "compile_commands.json"} & {path.name for path in build.iterdir()}
    assert not any(build.rglob("librankcast_forwarder.a"))
    assert {path.name.partition(".so")[0] for path in prefix.glob("*/*")} == {"launcher", "librankcast"}

    origin, _ = network.start_origins()
    content, output_path = network.publish_content(100_000), network.make_path("output")
    for launcher in (prefix / "bin/launcher", build / "static_launcher"):
        run_command(launcher, content.name, output_path, network.keys.public_key, origin.address)
        assert output_path.read_bytes() == content.path.read_bytes()
        output_path.unlink()
