#include "content/trust_file.hpp"

#include <gmock/gmock.h>

#include <regex>

namespace rankcast {
namespace {

class TrustFileTest : public testing::Test {
 protected:
  void expect_both_keys(const std::string& text) const {
    const Result<TrustFile> file = parse_trust_file(text);
    ASSERT_TRUE(file) << file.error().message << " in\n" << text;
    EXPECT_EQ(file->publisher_key, publisher_key);
    EXPECT_THAT(file->root_keys, testing::ElementsAre(root_key));
  }

  static std::string replace_all(const std::string& text, const char* pattern,
                                 const std::string& replacement) {
    return std::regex_replace(text, std::regex(pattern), replacement);
  }

  PublicKey publisher_key = derive_public_key({{1}});
  PublicKey root_key = derive_public_key({{2}});
  std::string publisher_pem = format_public_key_pem(publisher_key);
  std::string root_pem = format_root_key_pem(root_key);
};

TEST_F(TrustFileTest, ReadsConcatenatedFilesAndComments) {
  const std::string byte_order_mark = "\xEF\xBB\xBF";
  expect_both_keys(publisher_pem + root_pem);
  expect_both_keys(replace_all(publisher_pem + root_pem, "\n", "\r"));
  expect_both_keys(root_pem.substr(0, root_pem.size() - 1) + publisher_pem);
  expect_both_keys(replace_all(byte_order_mark + publisher_pem + byte_order_mark + root_pem, "\n", " \r\n"));
  expect_both_keys("# The public key of the studio\n" + publisher_pem + "\nNetwork key:\n" + root_pem +
                   "End");
  expect_both_keys(publisher_pem + "# /etc/rankcast/keys/network\n----------\n# SHA-256 " +
                   std::string(64, 'a') + '\n' + root_pem);
}

TEST_F(TrustFileTest, RefusesEachKindOfDamageToEitherKey) {
  const std::vector<std::pair<const char*, std::string>> replacements{{" ", "\u00A0"},
                                                                      {"-----", "\u2014\u2013"},
                                                                      {"-----", "----"},
                                                                      {"BEGIN", "Begin"},
                                                                      {"-----BEGIN.*\n", ""},
                                                                      {"-----END.*\n", ""},
                                                                      {"-----.*\n", ""},
                                                                      {"(.+)", "> $1"},
                                                                      {"-----BEGIN", "#-----BEGIN"},
                                                                      {"PUBLIC", "PUBLIK"},
                                                                      {"\n", " "},
                                                                      {"-----.*\n(.*)\n.*", "> $1"},
                                                                      {"-----.*\n(.{30})(.*)\n.*", "$1\n$2"},
                                                                      {"[^]", std::string(1, '\0')},
                                                                      {"([^])", std::string("$1\0", 3)}};
  for (const auto& [pattern, replacement] : replacements) {
    for (const auto& [intact, other] : {std::pair(publisher_pem, root_pem), {root_pem, publisher_pem}}) {
      const std::string damaged = replace_all(other, pattern, replacement) + '\n';
      EXPECT_FALSE(parse_trust_file(intact + damaged)) << damaged;
      EXPECT_FALSE(parse_trust_file(damaged + intact)) << damaged;
    }
  }
}

TEST_F(TrustFileTest, RefusesAFileThatEndsInsideAKey) {
  for (size_t size_bytes = 5; size_bytes < root_pem.size() - 1; ++size_bytes)
    EXPECT_FALSE(parse_trust_file(publisher_pem + root_pem.substr(0, size_bytes))) << size_bytes;
}

TEST_F(TrustFileTest, RefusesSecretKeysAndNamesTheLine) {
  for (const std::string& text : {format_network_key({}), format_private_key_pem({}), publisher_pem})
    EXPECT_THAT(parse_trust_file(publisher_pem + text).error().message, testing::StartsWith("line 4: "));
  EXPECT_FALSE(parse_trust_file("# No key\n"));
}

}  // namespace
}  // namespace rankcast
