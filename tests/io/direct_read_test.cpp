#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include "base/random.hpp"
#include "io/posix_file_system.hpp"
#include "io/temporary_directory.hpp"

namespace rankcast {
namespace {

class UncachedReadTest : public testing::Test {
 protected:
  void SetUp() override {
    std::ranges::generate(contents, Random(1));
    ASSERT_TRUE(file_system.open_file(path, OpenMode::kReadWriteOrCreate).value()->write_at(0, contents));
    file = file_system.open_file(path, OpenMode::kReadUncached).value();
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "file";
  PosixFileSystem file_system;
  Bytes contents = Bytes(5'000'001);
  std::shared_ptr<File> file;
};

TEST_F(UncachedReadTest, AcceptsAnyOffsetAndSize) {
  for (const size_t offset : {0, 1, 4095, 4096, 4'999'999, 5'000'001, 5'000'002, 6'000'000}) {
    for (const size_t size_bytes : {1, 4096, 4097, 6'000'000}) {
      Bytes actual(size_bytes);
      actual.resize(file->read_at(offset, actual).value());
      const ByteSpan suffix = ByteSpan(contents).subspan(std::min(offset, contents.size()));
      EXPECT_TRUE(std::ranges::equal(actual, suffix.first(std::min(size_bytes, suffix.size()))))
          << "offset " << offset << ", size_bytes " << size_bytes;
    }
  }
}

TEST_F(UncachedReadTest, ReadsACachedFileFromTheDevice) {
  struct statfs status{};
  ASSERT_EQ(::statfs(path.c_str(), &status), 0);
  if (status.f_type != EXT4_SUPER_MAGIC && status.f_type != XFS_SUPER_MAGIC)
    GTEST_SKIP() << path << " is not on ext4 or XFS";
  const auto get_device_read_bytes = [] {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return static_cast<size_t>(usage.ru_inblock) * 512;
  };
  const size_t initial_bytes = get_device_read_bytes();
  ASSERT_EQ(file->read_at(0, contents).value(), contents.size());
  EXPECT_GE(get_device_read_bytes() - initial_bytes, contents.size());
}

}  // namespace
}  // namespace rankcast
