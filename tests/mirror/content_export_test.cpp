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
    EXPECT_TRUE(content.prepare_directory());
    return content;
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
  EXPECT_TRUE(partial_content.finish_export());

  EXPECT_EQ(prepare_export(3 * kGenerationsPerObject).count_missing_bytes(), 3 * kObjectBytes);
  write_object(kGenerationsPerObject);
  // The first object still has its hole, and the last one is absent.
  EXPECT_EQ(prepare_export(3 * kGenerationsPerObject).count_missing_bytes(), 2 * kObjectBytes);
}

}  // namespace
}  // namespace rankcast
