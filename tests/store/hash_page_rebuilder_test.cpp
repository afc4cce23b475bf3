#include "store/hash_page_rebuilder.hpp"

#include <gtest/gtest.h>

#include "content/hash_tree.hpp"
#include "store/store_paths.hpp"
#include "testbed/disk/simulated_file_system.hpp"

namespace rankcast {
namespace {

class HashPageRebuilderTest : public testing::Test {
 protected:
  /// Stores the hash pages of `generation_count` generations, and sparse data for the last `stored_count`.
  void store_content(GenerationIndex generation_count, GenerationIndex stored_count) {
    ASSERT_TRUE(disk.create_directories(get_content_directory("/")));
    payload_file = disk.open_file(get_payload_path("/", {}), OpenMode::kReadWriteOrCreate).value();
    pages_file = disk.open_file(get_hash_pages_path("/", {}), OpenMode::kReadWriteOrCreate).value();
    manifest.size_bytes = generation_count * kGenerationBytes;
    ASSERT_TRUE(payload_file->set_size(manifest.size_bytes));
    std::vector<Digest> hashes;
    for (GenerationIndex index = 0; index < generation_count; ++index) {
      std::string data = std::to_string(index);
      if (index >= generation_count - stored_count) {
        ASSERT_TRUE(payload_file->write_at(index * kGenerationBytes, as_byte_span(data)));
        data.resize(kGenerationBytes);
      }
      hashes.push_back(compute_sha256(as_byte_span(data)));
    }
    const HashTree tree = build_hash_tree(hashes);
    manifest.tree_root = tree.root;
    for (size_t index = 0; index < tree.pages.size(); ++index)
      ASSERT_TRUE(pages_file->write_at(index * kSegmentBytes, tree.pages[index]));
    expected_pages = read_pages();
    disk.set_fault_injector([this](testbed::DiskOperation operation, const std::filesystem::path& path) {
      if (operation == testbed::DiskOperation::kRead && path.extension() == ".data") ++data_read_count;
      return testbed::DiskFault::kNone;
    });
  }

  Bytes read_pages() { return disk.read_file(get_hash_pages_path("/", {})).value(); }

  /// `page_offset` counts from the first page.
  void corrupt_slots(size_t page_offset, size_t slot_index, size_t slot_count = 1) const {
    ASSERT_TRUE(pages_file->write_at((page_offset * kSegmentBytes) + (slot_index * kDigestBytes),
                                     Bytes(slot_count * kDigestBytes, 0xFF)));
  }

  void corrupt_data(GenerationIndex index) const {
    ASSERT_TRUE(payload_file->write_at(index * kGenerationBytes, Bytes{0xFF}));
  }

  /// Rebuilds each invalid page, from the root down. Returns whether all pages are intact afterwards.
  bool rebuild_pages() {
    ContentFiles files = ContentFiles::open(disk, "/", manifest, OpenMode::kReadWrite).value();
    HashPageRebuilder rebuilder(files);
    const ContentLayout layout(manifest.size_bytes);
    Bytes buffer(kSegmentBytes);
    for (GenerationIndex index = layout.get_generation_count() - 1; layout.is_hash_page(index); --index) {
      if (files.read_generation(index, buffer)) continue;
      RebuildState state = RebuildState::kInProgress;
      while (state == RebuildState::kInProgress) {
        const size_t initial_read_count = data_read_count;
        state = rebuilder.rebuild_page(index).value();
        EXPECT_LE(data_read_count - initial_read_count, 32);
      }
      EXPECT_EQ(files.read_generation(index, buffer).has_value(), state == RebuildState::kWritten);
    }
    return read_pages() == expected_pages;
  }

  testbed::SimulatedFileSystem disk;
  Manifest manifest;
  std::shared_ptr<File> payload_file;
  std::shared_ptr<File> pages_file;
  Bytes expected_pages;
  size_t data_read_count = 0;
};

TEST_F(HashPageRebuilderTest, RebuildsEachOfThreeLevelsFromTheLevelBelow) {
  store_content((kHashesPerPage * kHashesPerPage) + 3, 3);
  // Pages 0 to 256 are the leaves, 257 and 258 the middle level, and 259 is the root.
  for (const size_t page_offset : {259, 258, 257, 256}) {
    corrupt_slots(page_offset, 0);
    EXPECT_TRUE(rebuild_pages()) << "page_offset " << page_offset;
    EXPECT_EQ(data_read_count, page_offset == 256 ? 3 : 0);
  }
}

TEST_F(HashPageRebuilderTest, RebuildsAnOverwrittenTreeWithOneReadOfTheData) {
  store_content(260, 260);
  corrupt_slots(0, 0, 256);
  corrupt_slots(1, 0, 4);
  corrupt_slots(2, 0, 2);
  EXPECT_TRUE(rebuild_pages());
  EXPECT_EQ(data_read_count, 260);
}

TEST_F(HashPageRebuilderTest, RebuildsATruncatedTreeAboveDamagedData) {
  store_content(260, 260);
  ASSERT_TRUE(pages_file->set_size(kSegmentBytes + 40));
  corrupt_data(7);
  EXPECT_TRUE(rebuild_pages());
}

TEST_F(HashPageRebuilderTest, SeparatesInterleavedDamageOfSlotsAndData) {
  store_content(20, 20);
  for (GenerationIndex index = 0; index < 15; ++index)
    index % 2 == 0 ? corrupt_slots(0, index) : corrupt_data(index);
  ASSERT_TRUE(payload_file->set_size(18 * kGenerationBytes));
  EXPECT_TRUE(rebuild_pages());
}

TEST_F(HashPageRebuilderTest, SeparatesDamagedSectorsOfAPageFromDamagedData) {
  store_content(64, 64);
  corrupt_slots(0, 16, 32);
  for (const GenerationIndex index : {2, 15, 60}) corrupt_data(index);
  EXPECT_TRUE(rebuild_pages());
}

TEST_F(HashPageRebuilderTest, WritesNothingIfASlotAndItsGenerationAreBothDamaged) {
  store_content(4, 4);
  corrupt_slots(0, 1);
  corrupt_data(1);
  const Bytes damaged_pages = read_pages();
  EXPECT_FALSE(rebuild_pages());
  EXPECT_EQ(read_pages(), damaged_pages);
}

}  // namespace
}  // namespace rankcast
