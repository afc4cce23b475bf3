#include "wire/crc32c.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(Crc32cTest, EachImplementationMatchesTheDefinitionAtEverySize) {
  Random random(1);
  Bytes buffer(2000);
  for (uint8_t& byte : buffer) byte = static_cast<uint8_t>(random.sample_below(256));
  for (const size_t offset : {0, 1, 7}) {
    const auto initial_value = static_cast<uint32_t>(random.sample_below(UINT32_MAX));
    uint32_t expected = initial_value;
    for (size_t size_bytes = 0; offset + size_bytes < buffer.size(); ++size_bytes) {
      for (const auto function : list_crc32c_functions())
        ASSERT_EQ(function({&buffer[offset], size_bytes}, initial_value), expected) << size_bytes;
      expected ^= buffer[offset + size_bytes];
      for (int bit = 0; bit < 8; ++bit) expected = (expected >> 1) ^ (expected % 2 == 1 ? 0x82F63B78 : 0);
    }
  }
}

}  // namespace
}  // namespace rankcast
