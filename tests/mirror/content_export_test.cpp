#include "mirror/content_export.hpp"

#include <gtest/gtest.h>

#include "testbed/disk/simulated_file_system.hpp"

namespace rankcast {
namespace {

class ContentExportTest : public testing::Test {
 public:
  static constexpr uint64_t kObjectBytes = kGenerationsPerObject * kGenerationBytes;

  /// Starts a run in which the first `published_count` generations are published.
  ContentExport prepare_export(GenerationIndex published_count) {
    ContentExport content(disk, "/mirror", manifest, std::nullopt);
    content.add_published_generations({{0, published_count}});
    EXPECT_TRUE(
        content.prepare_directory([](const auto& /*path*/, const Error& /*error*/) { ADD_FAILURE(); }));
    return content;
  }

  uint64_t count_missing_bytes(GenerationIndex published_count) {
    return prepare_export(published_count).count_missing_bytes();
  }

  void write_object(GenerationIndex index) {
    const std::string path = "/mirror/" + MirrorContentFiles(manifest, std::nullopt).get_object_path(index);
    EXPECT_TRUE(disk.open_file(path, OpenMode::kReadWriteOrCreate).value()->set_size(kObjectBytes));
  }

  testbed::SimulatedFileSystem disk;
  Manifest manifest{.size_bytes = 3 * kObjectBytes};
};

TEST_F(ContentExportTest, InterruptedCopyOfARepublishedContentResumes) {
  ContentExport partial_content = prepare_export(1);
  write_object(0);
  EXPECT_TRUE(partial_content.finish_export(partial_content.list_missing_objects({{0, 1}})));

  EXPECT_EQ(count_missing_bytes(3 * kGenerationsPerObject), 3 * kObjectBytes);
  write_object(kGenerationsPerObject);
  // The first object still has its hole, and the last one is absent.
  EXPECT_EQ(count_missing_bytes(3 * kGenerationsPerObject), 2 * kObjectBytes);
}

TEST_F(ContentExportTest, VersionNeedsOnlyTheObjectsThatLackItsGenerations) {
  ContentExport partial_content = prepare_export(1);
  write_object(0);
  EXPECT_TRUE(partial_content.finish_export(partial_content.list_missing_objects({{0, 1}})));

  ContentExport content = prepare_export(3 * kGenerationsPerObject);
  EXPECT_EQ(content.count_bytes(content.list_missing_objects({{0, 1}})), 0);
  const std::vector<GenerationRange> objects = content.list_missing_objects({{0, 2}});
  EXPECT_EQ(content.count_bytes(objects), kObjectBytes);
  EXPECT_TRUE(content.finish_export(objects));
  EXPECT_EQ(count_missing_bytes(3 * kGenerationsPerObject), 2 * kObjectBytes);
}

}  // namespace
}  // namespace rankcast
