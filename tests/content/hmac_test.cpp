#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include "base/digest.hpp"

namespace rankcast {
namespace {

TEST(HmacTest, ReusedContextEqualsTheOneShotFunctionOfOpenSsl) {
  HmacContext context;
  for (const size_t key_size : {32, 0, 1, 64, 65, 0, 200}) {
    for (const size_t message_size : {0, 1, 55, 56, 1000}) {
      const Bytes key(key_size, static_cast<uint8_t>(message_size + 1));
      const Bytes message(message_size, static_cast<uint8_t>(key_size));
      Digest expected{};
      ASSERT_NE(HMAC(EVP_sha256(), key.empty() ? expected.data() : key.data(), static_cast<int>(key_size),
                     message.data(), message_size, expected.data(), nullptr),
                nullptr);
      EXPECT_EQ(context.compute_digest(key, message), expected) << key_size << " " << message_size;
      EXPECT_EQ(compute_hmac(key, message), expected) << key_size << " " << message_size;
    }
  }
}

}  // namespace
}  // namespace rankcast
