#include "packer/glob.hpp"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include "base/random.hpp"

namespace rankcast {
namespace {

TEST(GlobTest, MatchesCodePointsInEitherNormalizationForm) {
  for (const char* name : {"n\u00E9", "ne\u0301"}) {
    for (const char* pattern : {"n?", "n[!a]", "n[\u00E0-\u00FF]", "n\u00E9", "ne\u0301", "n[e\u0301]"})
      EXPECT_TRUE(matches_glob(pattern, name)) << pattern << " " << name;
    for (const char* pattern : {"n??", "n[\u00C4\u00D6]*", "n[!\u00E9]", "ne"})
      EXPECT_FALSE(matches_glob(pattern, name)) << pattern << " " << name;
  }
  EXPECT_TRUE(matches_glob("*.tmp", "\xFF.tmp"));
}

TEST(GlobTest, AgreesWithFnmatchOnAscii) {
  Random random(1);
  const auto make_text = [&](const std::vector<std::string_view>& parts) {
    std::string text;
    for (uint64_t count = 1 + (random() % 5); count > 0; --count) text += parts[random() % parts.size()];
    return text;
  };
  int match_count = 0;
  for (int index = 0; index < 50'000; ++index) {
    const std::string pattern = make_text(
        {"a", "b", "/", "*", "*", "?", "[ab]", "[!a]", "[^b]", "[a-c]", "[]a]", "[a-]", "[*]", "]"});
    const std::string path = make_text({"a", "a", "b", "c", "/", "]", "-", "*"});
    const bool is_match = fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME) == 0;
    ASSERT_EQ(matches_glob(pattern, path), is_match) << pattern << " " << path;
    match_count += is_match ? 1 : 0;
  }
  EXPECT_GT(match_count, 1000);
  EXPECT_TRUE(matches_glob("a[b*", "a[bc"));
}

}  // namespace
}  // namespace rankcast
