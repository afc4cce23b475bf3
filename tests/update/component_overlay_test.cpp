// The disk space of the files that one component overrides in another.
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

}  // namespace
}  // namespace rankcast
