#include "io/file_error.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(FileErrorTest, ExhaustedMemoryIsNoIoError) {
  EXPECT_EQ(make_file_error("list", "directory", ENOMEM).value().code, ErrorCode::kOther);
  EXPECT_EQ(make_file_error("list", "directory", ENOSPC).value().code, ErrorCode::kIo);
  EXPECT_TRUE(std::is_nothrow_copy_constructible_v<Error>) << "tl::expected copies it in a noexcept function";
}

}  // namespace
}  // namespace rankcast
