#include "update/preload/preload_file.hpp"

#include <gtest/gtest.h>

#include <cstdlib>

#include "io/posix_file_system.hpp"

namespace rankcast {
namespace {

TEST(PreloadFileTest, TableAvoidsHolesAndItsDamageOnlyCausesMisses) {
  std::string directory = testing::TempDir() + "preload-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  PosixFileSystem file_system;
  const auto file = file_system.open_file(directory + "/slots", OpenMode::kReadWriteOrCreate).value();
  const auto table = file_system.open_file(directory + "/table", OpenMode::kReadWriteOrCreate).value();
  std::filesystem::remove_all(directory);
  const GenerationKey first_key{{}, 9000};
  const GenerationKey second_key{{}, 7};
  const Bytes bytes(1000, 1);
  ASSERT_TRUE(PreloadFile(file, table).write_generation(first_key, bytes));
  ASSERT_TRUE(PreloadFile(file, table).write_generation(second_key, bytes));

  const PreloadFile reopened(file, table);
  EXPECT_LT(reopened.count_stored_bytes(true), 2 * kGenerationBytes);
  EXPECT_NE(reopened.read_generation(first_key, bytes.size()), nullptr);
  EXPECT_NE(reopened.read_generation(second_key, bytes.size()), nullptr);
  EXPECT_FALSE(reopened.has_generation(0));

  ASSERT_TRUE(table->write_at(0, Bytes(sizeof(uint32_t), 0)));
  const PreloadFile damaged(file, table);
  EXPECT_EQ(damaged.read_generation({{}, 0}, bytes.size()), nullptr);
  EXPECT_EQ(damaged.read_generation(first_key, bytes.size()), nullptr);
  EXPECT_NE(damaged.read_generation(second_key, bytes.size()), nullptr);
}

}  // namespace
}  // namespace rankcast
