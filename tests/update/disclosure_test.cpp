// What the content of a version under embargo shows before its release, and what its key reveals.
#include <gmock/gmock.h>

#include "packer/delta_writer.hpp"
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

TEST_F(DisclosureTest, VersionHasNoKeyOfAnUnreleasedBaseWhoseFileItChanges) {
  const Version public_base = publish_tree(base_snapshot);
  const Version base = publish_tree(replace_file("file-03"), {public_base}, make_key(1));
  Snapshot snapshot = replace_file("file-03");
  snapshot["file-03"].bytes[1000] ^= 1;
  const Version version = publish_tree(snapshot, {hide_key(base), public_base}, make_key(2));
  const BaseVersion released = fetch_base(version);
  ASSERT_THAT(released.layout.packs, testing::SizeIs(2));
  EXPECT_EQ(released.layout.packs[1].content->content_id, public_base->content_id);
  EXPECT_THAT(released.ancestors, testing::IsEmpty());
  expect_installation(version, snapshot);
}

TEST_F(DisclosureTest, DeltaFromAnUnreleasedBaseIsIndependentOfTheBytesThatItReplaces) {
  const auto publish_fix = [&](const std::string& secret) {
    Snapshot snapshot = base_snapshot;
    snapshot["file-03"].bytes.replace(1000, secret.size(), secret);
    const Version base = publish_tree(snapshot, {}, make_key(1));
    expect_installation(base, snapshot);
    const Version version = publish_tree(base_snapshot, {hide_key(base)}, make_key(2));
    EXPECT_LT(expect_installation(version, base_snapshot), 2 * kGenerationBytes);
    const ByteRange range = fetch_base(version).plan.deltas.at(0).range;
    const ByteSpan delta = ByteSpan(contents.at(version->content_id)).subspan(range.offset, range.size_bytes);
    return Bytes(delta.begin(), delta.end());
  };
  EXPECT_EQ(publish_fix("\1\2\3\4"), publish_fix("\4\3\2\1"));
}

TEST_F(DisclosureTest, VersionReusesNoGenerationWithAnEarlierRevisionOfADeletedFile) {
  const std::string secret = make_random_text(2000, 200);
  base_snapshot["file-05.cfg"] = {EntryType::kFile, secret};
  const Version first = publish_tree(base_snapshot);
  const PackLayout layout = fetch_base(first).layout;
  const auto extent = std::ranges::upper_bound(layout.extents, 6 * kPackFrameBytes, {},
                                               [](const Extent& other) { return other.range.get_end(); });
  const GenerationRange secret_range = get_generation_range(layout.frames[extent->frame_index].range);
  const auto has_secret = [&](const Version& version) {
    const BaseVersion fetched = fetch_base(version);
    return std::ranges::any_of(list_referenced_contents(fetched.layout, fetched.plan.referenced_ranges),
                               [&](const Manifest& content) {
                                 return content.content_id == first->content_id &&
                                        !content.alias_generations->list_indexes(secret_range).empty();
                               });
  };
  for (const std::string& revision : {secret + "edit", std::string()}) {
    Snapshot snapshot = base_snapshot;
    snapshot["file-05.cfg"].bytes = revision;
    const Version second = publish_tree(snapshot, {first});
    ASSERT_TRUE(has_secret(second));
    snapshot["file-05.cfg"] = {EntryType::kDirectory};
    EXPECT_FALSE(has_secret(publish_tree(snapshot, {second})));
    EXPECT_FALSE(has_secret(publish_tree(snapshot, {second}, make_key(1))));
    snapshot.erase("file-05.cfg");
    const Version third = publish_tree(snapshot, {second});
    EXPECT_FALSE(has_secret(third));
    EXPECT_LT(third->size_bytes, 8 * kPackFrameBytes);
    expect_installation(third, snapshot);
  }
}

TEST(SourceChangeTest, DeltaReadsFailForAChangedChunk) {
  testbed::SimulatedFileSystem disk;
  const std::string text = make_random_text(300'000, 1);
  write_snapshot(disk, make_directory_snapshot({{"file", {EntryType::kFile, text}}}));
  PackProgress progress;
  const SourceTree source = read_source_tree(disk, kOutputPath, 1, progress).value();
  const StreamReader read_stream = make_delta_version(source).open_ranges({}).value();
  Bytes bytes(100'000);
  ASSERT_TRUE(read_stream(12'345, bytes));
  EXPECT_TRUE(as_string_view(bytes) == text.substr(12'345, bytes.size()));
  const auto file = disk.open_file(std::filesystem::path(kOutputPath) / "file", OpenMode::kReadWrite).value();
  ASSERT_TRUE(file->write_at(50'000, as_byte_span("next build")));
  const Result<> result = read_stream(12'345, bytes);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kIo);
}

}  // namespace
}  // namespace rankcast
