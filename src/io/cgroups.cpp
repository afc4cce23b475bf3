#include "io/cgroups.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <thread>

namespace rankcast {
namespace {

/// Returns infinity without a quota, for which version 2 has "max" and version 1 has -1.
double read_group_quota(const std::filesystem::path& directory) {
  int64_t quota_us = 0;
  int64_t period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? static_cast<double>(quota_us) / static_cast<double>(period_us)
                                       : INFINITY;
}

}  // namespace

std::vector<std::filesystem::path> list_cgroup_directories(std::string_view controller,
                                                           const std::filesystem::path& root_directory) {
  std::vector<std::filesystem::path> directories;
  std::ifstream groups(root_directory / "proc/self/cgroup");
  for (std::string id, controllers, group; std::getline(groups, id, ':') &&
                                           std::getline(groups, controllers, ':') &&
                                           std::getline(groups, group);) {
    // The line of version 2 names no controller.
    if (!controllers.empty() &&
        fmt::format(",{},", controllers).find(fmt::format(",{},", controller)) == std::string::npos)
      continue;
    // libstdc++ 12 corrupts the heap if an allocation fails while it appends to a path with a final slash.
    directories.push_back(root_directory / "sys/fs/cgroup");
    if (!controllers.empty()) directories.back() /= controller;
    for (const std::filesystem::path& name : std::filesystem::path(group).relative_path())
      directories.push_back(directories.back() / name);
  }
  return directories;
}

double read_cpu_quota(const std::filesystem::path& root_directory) {
  double quota = INFINITY;
  for (const std::filesystem::path& directory : list_cgroup_directories("cpu", root_directory))
    quota = std::min(quota, read_group_quota(directory));
  return quota;
}

size_t count_usable_cpus(const std::filesystem::path& root_directory) {
  // The call fails on a machine with more CPUs than the set holds.
  cpu_set_t cpus{};
  const size_t count = ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? static_cast<size_t>(CPU_COUNT(&cpus))
                                                                       : std::thread::hardware_concurrency();
  return static_cast<size_t>(
      std::max(1.0, std::min(static_cast<double>(count), std::ceil(read_cpu_quota(root_directory)))));
}

}  // namespace rankcast
