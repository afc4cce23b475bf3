// What the content of a version under embargo shows before its release, and what its key reveals.
#include <gmock/gmock.h>

#include "tests/update/tree_fixture.hpp"

namespace rankcast {
namespace {

class DisclosureTest : public TreeFixture {
 protected:
  DisclosureTest() {
    for (size_t index = 0; index < 12; ++index)
      base_snapshot[fmt::format("file-{:02}", index)] = {EntryType::kFile,
                                                         make_random_text(kPackFrameBytes, index)};
    base_snapshot = make_directory_snapshot(base_snapshot);
  }

  [[nodiscard]] Snapshot replace_file(const std::string& path) const {
    Snapshot snapshot = base_snapshot;
    snapshot.at(path).bytes = make_random_text(kPackFrameBytes, 100);
    return snapshot;
  }

  Snapshot base_snapshot;
};

TEST_F(DisclosureTest, PlanIsTheSameWhicheverFramesAVersionDrops) {
  const Version base = publish_tree(base_snapshot);
  const BaseVersion first = fetch_base(publish_tree(replace_file("file-03"), {base}, make_key(1)));
  const Version version = publish_tree(replace_file("file-09"), {base}, make_key(2));
  const BaseVersion second = fetch_base(version);
  EXPECT_EQ(first.plan.referenced_ranges, second.plan.referenced_ranges);
  ASSERT_THAT(second.plan.referenced_ranges, testing::ElementsAre(testing::SizeIs(1)));
  EXPECT_LT(version->size_bytes, 5'000'000);
  expect_installation(version, replace_file("file-09"));

  // A successor must not show it either.
  const BaseVersion third =
      fetch_base(publish_tree(replace_file("file-09"), {hide_key(version)}, make_key(3)));
  ASSERT_THAT(third.plan.referenced_ranges, testing::SizeIs(2));
  EXPECT_EQ(third.plan.referenced_ranges.back(), second.plan.referenced_ranges.front());
}

TEST_F(DisclosureTest, VersionThatDeletesAFileListsNoRangesOfItsBase) {
  const Version base = publish_tree(base_snapshot);
  Snapshot snapshot = base_snapshot;
  snapshot.erase("file-03");
  const Version version = publish_tree(snapshot, {base}, make_key(1));
  EXPECT_THAT(fetch_base(version).footer.referenced_contents, testing::IsEmpty());
  expect_installation(base, base_snapshot);
  EXPECT_LT(expect_installation(version, snapshot), 2 * kGenerationBytes);
}

TEST_F(DisclosureTest, VersionHasNoKeyAndNoNameOfAnUnreleasedBaseWhoseFileItDrops) {
  Snapshot secret_snapshot = base_snapshot;
  secret_snapshot["secret-name"] = {EntryType::kFile, make_random_text(1000, 200)};
  const Version base = publish_tree(secret_snapshot, {}, make_key(1));
  Snapshot snapshot = base_snapshot;
  snapshot["file-05"].bytes.insert(1000, "edit");
  const Version version = publish_tree(snapshot, {hide_key(base)}, make_key(2));
  const BaseVersion released = fetch_base(version);
  EXPECT_EQ(released.index.get_path_count(), 12);
  EXPECT_THAT(released.layout.packs, testing::SizeIs(1));
  expect_installation(base, secret_snapshot);
  EXPECT_LT(expect_installation(version, snapshot), 2 * kGenerationBytes);
}

}  // namespace
}  // namespace rankcast
