#include "io/cgroups.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <map>
#include <thread>

#include "io/temporary_directory.hpp"

namespace rankcast {
namespace {

size_t count_cpus_with_files(const std::map<std::string, std::string>& files) {
  const TemporaryDirectory root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  }
  return count_usable_cpus(root.get_path());
}

TEST(CgroupsTest, UsableCpusFollowTheAffinity) {
  std::jthread([] {
    cpu_set_t cpus{};
    CPU_SET(::sched_getcpu(), &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof cpus, &cpus), 0);
    EXPECT_EQ(count_cpus_with_files({}), 1);
  }).join();
}

TEST(CgroupsTest, UsableCpusAreTheLowestQuotaRoundedUp) {
  const size_t affinity_count = count_cpus_with_files({});
  const auto count_version_2_cpus = [](const std::string& parent_quota) {
    return count_cpus_with_files({{"proc/self/cgroup", "0::/a/b\n"},
                                  {"sys/fs/cgroup/a/b/cpu.max", "max 100000\n"},
                                  {"sys/fs/cgroup/a/cpu.max", parent_quota},
                                  {"sys/fs/cgroup/other/cpu.max", "1000 100000\n"}});
  };
  EXPECT_EQ(count_version_2_cpus("50000 100000\n"), 1);
  EXPECT_EQ(count_version_2_cpus("100001 100000\n"), std::min<size_t>(affinity_count, 2));
  EXPECT_EQ(count_version_2_cpus("max 100000\n"), affinity_count);
  EXPECT_EQ(count_version_2_cpus("100000 0\n"), affinity_count);
}

TEST(CgroupsTest, ReadsTheQuotaOfVersion1) {
  const auto count_version_1_cpus = [](const std::string& quota) {
    return count_cpus_with_files({{"proc/self/cgroup", "6:cpuset:/\n5:cpu,cpuacct:/docker/a\n"},
                                  {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", quota},
                                  {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"}});
  };
  EXPECT_EQ(count_version_1_cpus("100000\n"), 1);
  EXPECT_EQ(count_version_1_cpus("-1\n"), count_cpus_with_files({}));
}

}  // namespace
}  // namespace rankcast
