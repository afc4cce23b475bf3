#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"
#include "update/preload_output.hpp"

namespace rankcast {
namespace {

constexpr std::string_view kPreloadDirectory = "/games/output.rankcast/preload";

/// The parameter selects a directory instead of a single file.
class PreloadTest : public TreeFixture, public testing::WithParamInterface<bool> {
 protected:
  static Snapshot make_snapshot(const std::string& bytes) {
    const EntryData file{EntryType::kFile, bytes};
    return GetParam() ? make_directory_snapshot({{"data", file}}) : Snapshot{{"", file}};
  }

  /// Returns the fetched bytes.
  Result<uint64_t> preload_version(const Version& version, const std::function<bool()>& should_stop = {}) {
    const auto embargoed = std::make_shared<Manifest>(*version);
    embargoed->embargo.emplace();
    MemoryFetch fetch(contents);
    const auto output = make_preload_output(disk, fetch.executor, kOutputPath);
    fetch.begin_content(*output, embargoed);
    return fetch.run_fetch(should_stop).map([&] { return fetch.fetched_bytes; });
  }

  std::string old_bytes = make_random_text(3'000'000, 1);
  Snapshot old_snapshot = make_snapshot(old_bytes);
  Snapshot new_snapshot = make_snapshot(old_bytes + make_random_text(300'000, 2));
  Version old_version = publish_tree(old_snapshot);
  Version new_version = publish_tree(new_snapshot, {old_version}, ReleaseKey{{1}});
};

TEST_P(PreloadTest, UpdateLoadsOnlyItsDeltaAndThenNeedsNoNetwork) {
  expect_installation(old_version, old_snapshot);
  EXPECT_LT(preload_version(new_version).value(), 400'000);
  EXPECT_EQ(read_snapshot(disk), old_snapshot);
  disk.cut_power();
  expect_installation(old_version, old_snapshot);
  EXPECT_EQ(expect_installation(new_version, new_snapshot), 0);
  EXPECT_FALSE(disk.get_status(kPreloadDirectory).value());
}

TEST_P(PreloadTest, InterruptedFirstInstallationResumesAndThenNeedsNoNetwork) {
  ASSERT_FALSE(preload_version(new_version, [&] { return disk.get_used_bytes() > 2'500'000; }));
  EXPECT_LT(preload_version(new_version).value(), 2'500'000);
  EXPECT_EQ(read_snapshot(disk), Snapshot());
  EXPECT_EQ(expect_installation(new_version, new_snapshot), 0);
}

TEST_P(PreloadTest, DamagedGenerationIsFetchedAgain) {
  ASSERT_TRUE(preload_version(new_version));
  const std::string path =
      fmt::format("{}/{}.referenced", kPreloadDirectory, to_string(old_version->content_id));
  Bytes bytes = disk.read_file(path).value();
  bytes.at(1000) ^= 1;
  ASSERT_TRUE(disk.write_file(path, bytes));
  EXPECT_EQ(expect_installation(new_version, new_snapshot), kGenerationBytes);
}

TEST_P(PreloadTest, FullDiskFailsBeforeTheDownload) {
  disk.set_capacity(1'000'000);
  EXPECT_THAT(preload_version(new_version).error().message, testing::HasSubstr("the preload needs"));
}

INSTANTIATE_TEST_SUITE_P(OutputKinds, PreloadTest, testing::Bool());

}  // namespace
}  // namespace rankcast
