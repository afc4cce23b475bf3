#include "daemon/memory_limits.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "io/temporary_directory.hpp"

namespace rankcast {
namespace {

uint64_t read_resident_limit(const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  }
  return read_memory_limits(root.get_path()).resident_bytes;
}

TEST(MemoryLimitsTest, TakesTheLowestLimitOfTheCgroupAndItsAncestors) {
  EXPECT_EQ(read_resident_limit({{"proc/self/cgroup", "0::/a/b/c\n"},
                                 {"sys/fs/cgroup/a/b/c/memory.max", "max\n"},
                                 {"sys/fs/cgroup/a/b/memory.max", "3000\n"},
                                 {"sys/fs/cgroup/a/memory.high", "2000\n"},
                                 {"sys/fs/cgroup/other/memory.max", "1000\n"}}),
            2000);
}

TEST(MemoryLimitsTest, ReadsVersion1InAContainerThatMountsOnlyItsOwnCgroup) {
  EXPECT_EQ(read_resident_limit({{"proc/self/cgroup", "5:cpu,cpuacct:/a\n4:memory:/docker/a\n"},
                                 {"sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n"}}),
            5000);
}

TEST(MemoryLimitsTest, UsesTheMachineMemoryWithoutProc) {
  EXPECT_EQ(read_resident_limit({}), ::sysconf(_SC_PHYS_PAGES) * ::getpagesize());
}

TEST(MemoryLimitsTest, ReducesOnlyACacheThatDoesNotFit) {
  constexpr uint64_t kGibibyte = uint64_t{1} << 30;
  EXPECT_EQ(fit_cache_size({}, {}), 8 * kGibibyte);
  EXPECT_EQ(fit_cache_size({}, {.resident_bytes = 10 * kGibibyte}), 8 * kGibibyte);
  EXPECT_EQ(fit_cache_size({}, {.resident_bytes = kGibibyte}), 816 << 20);
  EXPECT_EQ(fit_cache_size({}, {.virtual_bytes = kGibibyte}), 300 << 20);
  EXPECT_EQ(fit_cache_size({}, {.resident_bytes = 1}), 16 << 20);
  EXPECT_EQ(fit_cache_size({.cache_size_bytes = 1 << 20}, {.resident_bytes = 1}), 1 << 20);
}

}  // namespace
}  // namespace rankcast
