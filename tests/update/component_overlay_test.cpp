// The disk space of overridden files, and of replaced ones that cannot be deleted.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"

namespace rankcast {
namespace {

using ComponentOverlayTest = TreeFixture;

TEST_F(ComponentOverlayTest, SpaceCheckCountsTheCopiesIntoAndOutOfTheStore) {
  const Snapshot game =
      make_directory_snapshot({{"textures", {EntryType::kFile, make_random_text(3'000'000, 1)}}});
  const Snapshot pack = make_directory_snapshot({{"textures", {EntryType::kFile, "high"}}});
  expect_installation(publish_tree(game, {}, {}, {"starfall", "game"}), game);
  for (const Snapshot& files : {pack, make_directory_snapshot({})}) {
    const Version version = publish_tree(files, {}, {}, {"starfall", "detail", {}, 1});
    disk.set_capacity(disk.get_used_bytes() + 2'000'000);
    const Result<uint64_t> result = install_version(version);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("more bytes must be free"));
    disk.set_capacity(disk.get_used_bytes() + 3'200'000);
    EXPECT_TRUE(install_version(version));
  }
  EXPECT_EQ(read_snapshot(disk), game);
}

TEST_F(ComponentOverlayTest, PublishedFileThatCannotBeDeletedIsNotDisplaced) {
  const Snapshot files = make_directory_snapshot({{"game", {EntryType::kFile, "new"}}});
  ASSERT_TRUE(install_version(publish_tree(make_directory_snapshot({{"game", {EntryType::kFile, "old"}}}))));
  const Version version = publish_tree(files);
  disk.set_fault_injector([](testbed::DiskOperation operation, const std::filesystem::path& path) {
    return operation == testbed::DiskOperation::kRemove && path.filename().string().starts_with("old-")
               ? testbed::DiskFault::kIoError
               : testbed::DiskFault::kNone;
  });
  expect_installation(version, files);
  EXPECT_FALSE(disk.get_status("/games/output.rankcast/displaced").value());
  disk.set_fault_injector({});
  expect_installation(version, files);
  for (const auto& [path, entry] : read_snapshot(disk, "/games")) EXPECT_NE(entry.bytes, "old") << path;
}

}  // namespace
}  // namespace rankcast
