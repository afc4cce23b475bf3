// The control groups of this process, in both versions of the interface.
#pragma once

#include <filesystem>
#include <vector>

namespace rankcast {

/// Returns the directories of the process's groups for `controller`, and of their ancestors. In a container,
/// some do not exist. Tests replace `root_directory`, which has proc and sys.
std::vector<std::filesystem::path> list_cgroup_directories(std::string_view controller,
                                                           const std::filesystem::path& root_directory);

/// Returns the lowest CPU quota of those groups, in CPUs. It is infinite without one.
double read_cpu_quota(const std::filesystem::path& root_directory = "/");

/// Returns how many threads can run all the time: the CPUs of the affinity mask, or the CPU quota rounded
/// up if that is lower. It is at least 1.
size_t count_usable_cpus(const std::filesystem::path& root_directory = "/");

}  // namespace rankcast
