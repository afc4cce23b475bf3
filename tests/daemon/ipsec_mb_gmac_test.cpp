#include "daemon/ipsec_mb_gmac.hpp"

#include <gtest/gtest.h>

#include "base/node.hpp"
#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(FastestGmacTest, MatchesOpensslAtEveryPacketSize) {
  Random random(1);
  for (Bytes message(1); message.size() <= kMaxDatagramBytes; message.push_back(random())) {
    std::array<uint8_t, Gmac::Key::extent> key{};
    Gmac::Nonce nonce{};
    std::ranges::generate(key, std::ref(random));
    std::ranges::generate(nonce, std::ref(random));
    std::array<uint8_t, kGmacBytes> tag{};
    std::array<uint8_t, kGmacBytes> expected_tag{};
    make_fastest_gmac(key)->compute_tag(nonce, message, tag.data());
    make_openssl_gmac(key)->compute_tag(nonce, message, expected_tag.data());
    ASSERT_EQ(tag, expected_tag) << message.size() << " bytes";
    tag = {};
    make_fastest_gmac(key)->clone()->compute_tag(nonce, message, tag.data());
    ASSERT_EQ(tag, expected_tag) << "clone, " << message.size() << " bytes";
  }
}

}  // namespace
}  // namespace rankcast
