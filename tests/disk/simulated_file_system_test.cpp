#include "testbed/disk/simulated_file_system.hpp"

#include <gmock/gmock.h>

#include <set>

namespace rankcast::testbed {
namespace {

constexpr size_t kBlockBytes = 4096;

class SimulatedFileSystemTest : public testing::Test {
 protected:
  std::shared_ptr<File> open_file(const std::string& path) {
    return disk.open_file(path, OpenMode::kReadWriteOrCreate).value();
  }
  bool has_file(const std::string& path) { return disk.get_status(path).value().has_value(); }

  SimulatedFileSystem disk;
};

TEST_F(SimulatedFileSystemTest, PowerLossDiscardsUnsyncedWritesAndInvalidatesOpenFiles) {
  ASSERT_TRUE(disk.write_file("/a/file", Bytes(10, 1)));
  const auto file = open_file("/a/file");
  ASSERT_TRUE(file->write_at(5, Bytes(kBlockBytes, 2)));
  disk.cut_power();
  EXPECT_EQ(disk.read_file("/a/file").value(), Bytes(10, 1));
  EXPECT_FALSE(file->sync_data());
}

TEST_F(SimulatedFileSystemTest, WritebackErrorLeavesCleanPagesThatOnlyARewritePersists) {
  ASSERT_TRUE(disk.write_file("/file", Bytes{1}));
  const auto file = open_file("/file");
  ASSERT_TRUE(file->write_at(0, Bytes{2}));
  disk.set_fault_injector([](auto, const auto&) { return DiskFault::kWritebackError; });
  EXPECT_FALSE(file->sync_data());
  disk.set_fault_injector({});
  EXPECT_TRUE(file->sync_data());
  EXPECT_EQ(disk.read_file("/file").value(), Bytes{2});
  EXPECT_EQ(disk.read_file("/file", OpenMode::kReadUncached).value(), Bytes{1});
  ASSERT_TRUE(file->write_at(0, Bytes{2}));
  EXPECT_EQ(disk.read_file("/file", OpenMode::kReadUncached).value(), Bytes{2});
}

TEST_F(SimulatedFileSystemTest, PageCacheHidesBitRotUntilAPowerLoss) {
  ASSERT_TRUE(disk.write_file("/file", Bytes{2}));
  disk.flip_bit("/file", 0, DiskLayer::kDevice);
  EXPECT_EQ(disk.read_file("/file").value(), Bytes{2});
  EXPECT_EQ(disk.read_file("/file", OpenMode::kReadUncached).value(), Bytes{3});
  disk.cut_power();
  EXPECT_EQ(disk.read_file("/file").value(), Bytes{3});
}

TEST_F(SimulatedFileSystemTest, SyncedFileNeedsEveryAncestorDirectorySynced) {
  ASSERT_TRUE(disk.create_directories("/a"));
  ASSERT_TRUE(open_file("/a/file")->sync_data());
  ASSERT_TRUE(disk.sync_directory("/a"));
  disk.cut_power();
  EXPECT_FALSE(has_file("/a/file"));
}

TEST_F(SimulatedFileSystemTest, SeededPowerLossKeepsEverySubsetOfBlocks) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 64; ++seed) {
    ASSERT_TRUE(disk.write_file("/file", Bytes(2 * kBlockBytes, 1)));
    ASSERT_TRUE(open_file("/file")->write_at(0, Bytes(2 * kBlockBytes, 2)));
    disk.cut_power(seed);
    outcomes.insert(format_hex(disk.read_file("/file").value()));
  }
  EXPECT_EQ(outcomes.size(), 4);
}

TEST_F(SimulatedFileSystemTest, UnsyncedRenameIsAtomic) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    ASSERT_TRUE(disk.remove_file("/new"));
    ASSERT_TRUE(disk.write_file("/old", Bytes(1, 1)));
    ASSERT_TRUE(disk.rename_file("/old", "/new"));
    disk.cut_power(seed);
    EXPECT_NE(has_file("/old"), has_file("/new"));
    outcomes.insert(has_file("/new"));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(SimulatedFileSystemTest, RemovedFileOccupiesSpaceUntilItIsClosed) {
  disk.set_capacity(kBlockBytes);
  auto file = open_file("/first");
  ASSERT_TRUE(file->write_at(0, Bytes(kBlockBytes)));
  ASSERT_TRUE(disk.remove_file("/first"));
  EXPECT_THAT(disk.write_file("/second", Bytes(1)).error().message, testing::HasSubstr("No space"));
  file.reset();
  EXPECT_TRUE(disk.write_file("/second", Bytes(1)));
}

TEST_F(SimulatedFileSystemTest, TruncatedBytesReadAsZeroAfterGrowth) {
  ASSERT_TRUE(disk.write_file("/file", Bytes(3, 7)));
  ASSERT_TRUE(open_file("/file")->set_size(1));
  ASSERT_TRUE(open_file("/file")->set_size(3));
  EXPECT_EQ(disk.read_file("/file").value(), (Bytes{7, 0, 0}));
}

TEST_F(SimulatedFileSystemTest, CopyIsIndependentOfItsSource) {
  ASSERT_TRUE(disk.write_file("/file", Bytes(3, 7)));
  SimulatedFileSystem copy;
  copy.copy_from(disk);
  ASSERT_TRUE(disk.write_file("/file", Bytes(3, 8)));
  EXPECT_EQ(copy.read_file("/file").value(), Bytes(3, 7));
}

}  // namespace
}  // namespace rankcast::testbed
