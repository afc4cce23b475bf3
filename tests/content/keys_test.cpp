#include "content/keys.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

using testing::HasSubstr;

constexpr PrivateKey kPrivateKey{{1}};

std::string convert_to_windows_text(std::string_view text) {
  std::string result = "\xEF\xBB\xBF";
  for (const char character : text) {
    if (character == '\n') result += " \r";
    result += character;
  }
  return result;
}

TEST(Keys, SignatureCoversTheMessageAndTheKey) {
  const Signature signature = sign_message(kPrivateKey, as_byte_span("message"));
  EXPECT_TRUE(is_signature_valid(derive_public_key(kPrivateKey), as_byte_span("message"), signature));
  EXPECT_FALSE(is_signature_valid(derive_public_key(kPrivateKey), as_byte_span("massage"), signature));
  EXPECT_FALSE(is_signature_valid(derive_public_key(PrivateKey{}), as_byte_span("message"), signature));
}

TEST(Keys, TextFormsAcceptCrlfAndByteOrderMark) {
  const PublicKey public_key = derive_public_key(kPrivateKey);
  const NetworkKey network_key{{9, 8, 7}};
  EXPECT_EQ(parse_private_key_pem(convert_to_windows_text(format_private_key_pem(kPrivateKey))).value().bytes,
            kPrivateKey.bytes);
  EXPECT_EQ(parse_public_key_pem(convert_to_windows_text(format_public_key_pem(public_key))).value(),
            public_key);
  EXPECT_EQ(parse_network_key(convert_to_windows_text(format_network_key(network_key))).value(), network_key);
}

TEST(Keys, PublicKeyPemMatchesTheOutputOfOpenssl) {
  EXPECT_EQ(format_public_key_pem(derive_public_key(kPrivateKey)),
            "-----BEGIN PUBLIC KEY-----\n"
            "MCowBQYDK2VwAyEAzswVB9wd3XKVlRwpCIjwla25BE0bc9aW5t8GXWg71Pw=\n"
            "-----END PUBLIC KEY-----\n");
}

TEST(Keys, ErrorsNameTheExpectedKind) {
  const std::string public_pem = format_public_key_pem(derive_public_key(kPrivateKey));
  EXPECT_THAT(parse_private_key_pem(public_pem).error().message, HasSubstr("private key"));
  EXPECT_THAT(parse_private_key_pem("").error().message, HasSubstr("private key"));
  EXPECT_THAT(parse_network_key(public_pem).error().message, HasSubstr("64 hexadecimal digits"));
  EXPECT_THAT(parse_public_key_pem(public_pem + public_pem).error().message, HasSubstr("several"));
  EXPECT_FALSE(parse_public_key_pem(format_private_key_pem(kPrivateKey)));
}

TEST(Keys, RejectsAnotherAlgorithm) {
  std::string pem = format_public_key_pem(derive_public_key(kPrivateKey));
  pem.replace(pem.find("K2Vw"), 4, "K2Vu");  // The object identifiers of Ed25519 and X25519, in Base64.
  EXPECT_THAT(parse_public_key_pem(pem).error().message, HasSubstr("not an Ed25519 key"));
}

}  // namespace
}  // namespace rankcast
