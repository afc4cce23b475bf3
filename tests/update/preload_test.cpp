#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"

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

  std::string old_bytes = make_random_text(3'000'000, 1);
  Snapshot old_snapshot = make_snapshot(old_bytes);
  Snapshot new_snapshot = make_snapshot(old_bytes + make_random_text(300'000, 2));
  Version old_version = publish_tree(old_snapshot);
  Version new_version = publish_tree(new_snapshot, {old_version}, ReleaseKey{{1}});
};

TEST_P(PreloadTest, UpdateLoadsOnlyItsDeltaAndThenNeedsNoNetwork) {
  expect_installation(old_version, old_snapshot);
  EXPECT_LT(preload_version(hide_key(new_version)).value(), 400'000);
  EXPECT_EQ(read_snapshot(disk), old_snapshot);
  disk.cut_power();
  expect_installation(old_version, old_snapshot);
  EXPECT_EQ(expect_installation(new_version, new_snapshot), 0);
  EXPECT_FALSE(disk.get_status(kPreloadDirectory).value());
}

TEST_P(PreloadTest, InterruptedFirstInstallationResumesAndThenNeedsNoNetwork) {
  ASSERT_FALSE(preload_version(hide_key(new_version), [&] { return disk.get_used_bytes() > 2'500'000; }));
  EXPECT_LT(preload_version(hide_key(new_version)).value(), 2'500'000);
  EXPECT_EQ(read_snapshot(disk), Snapshot());
  EXPECT_EQ(expect_installation(new_version, new_snapshot), 0);
}

TEST_P(PreloadTest, DamagedGenerationIsFetchedAgain) {
  ASSERT_TRUE(preload_version(hide_key(new_version)));
  const std::string path =
      fmt::format("{}/{}.referenced", kPreloadDirectory, to_string(old_version->content_id));
  Bytes bytes = disk.read_file(path).value();
  bytes.at(1000) ^= 1;
  ASSERT_TRUE(disk.write_file(path, bytes));
  EXPECT_EQ(expect_installation(new_version, new_snapshot), kGenerationBytes);
}

TEST_P(PreloadTest, FullDiskFailsBeforeTheDownload) {
  disk.set_capacity(1'000'000);
  EXPECT_THAT(preload_version(hide_key(new_version)).error().message,
              testing::HasSubstr("the preload needs"));
}

TEST_P(PreloadTest, PublicVersionLoadsOnlyWhatTheOutputLacks) {
  expect_installation(old_version, old_snapshot);
  const Version unrelated_version = publish_tree(new_snapshot);
  EXPECT_LT(preload_version(unrelated_version).value(), 1'500'000);
  EXPECT_EQ(expect_installation(unrelated_version, new_snapshot), 0);
}

TEST_P(PreloadTest, InstallationErasesThePreloadOfAWithdrawnVersion) {
  ASSERT_TRUE(preload_version(hide_key(new_version)));
  expect_installation(old_version, old_snapshot);
  EXPECT_TRUE(disk.get_status(kPreloadDirectory).value());
  unpublish_version(new_version);
  expect_installation(old_version, old_snapshot);
  EXPECT_FALSE(disk.get_status(kPreloadDirectory).value());
}

INSTANTIATE_TEST_SUITE_P(OutputKinds, PreloadTest, testing::Bool());

}  // namespace
}  // namespace rankcast
