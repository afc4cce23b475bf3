#include "content/name.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

TEST(Name, AcceptsValidNames) {
  for (const char* name :
       {"/a", "/cilverne/starfall/patch-1.2", "/a b/c+d", "/\u30B2\u30FC\u30E0/v1", "/a/...", "/.a"}) {
    EXPECT_TRUE(validate_name(name)) << name;
  }
}

TEST(Name, RejectsInvalidNames) {
  for (const char* name :
       {"", "/", "a/b", "/a/", "/a//b", "/..", "/a/./b", "/a@b", "/a\nb", "/a\x1B[2J", "/a /b", "/\xFF",
        "/\xC0\xAF", "/\xC2\x9B", "/\xED\xA0\x80", "/\xF4\x90\x80\x80", "/\xE3\x82"}) {
    const Result<> result = validate_name(name);
    ASSERT_FALSE(result) << name;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
    EXPECT_EQ(result.error().message.find_first_of("\n\x1B\xFF"), std::string::npos);
  }
  EXPECT_FALSE(validate_name(std::string_view("/a\0b", 4)));
}

TEST(Name, ReservesTheInternalComponent) {
  for (const char* name : {"/.rankcast", "/game/.rankcast", " /game/.rankcast/1 "})
    EXPECT_FALSE(parse_publishable_name(name)) << name;
  EXPECT_EQ(parse_publishable_name("/game/.rankcast2/a.rankcast"), "/game/.rankcast2/a.rankcast");
}

TEST(Name, OnlyTheInternalFormsHaveAnOwner) {
  const ContentReference owner{"/game/1", ContentId{{7}}};
  const std::string prefix = get_alias_prefix(owner.name, *owner.content_id);
  const std::string digits(32, 'a');
  for (const std::string& suffix : std::vector<std::string>{
           "/0", "/12", "/bases", "/successors", "/" + digits, "/route-" + digits, "/files-" + digits})
    EXPECT_EQ(parse_alias_owner(prefix + suffix), owner) << suffix;
  for (const char* suffix : {"", "0", "x/0", "/notes", "/0/0", "/route-1"})
    EXPECT_FALSE(parse_alias_owner(prefix + suffix)) << suffix;
}

TEST(Name, DigestIsTruncatedOnlyAtTheSizeLimit) {
  const Bytes digest(16, 0xAB);
  for (const size_t size_bytes : {7, 404, 405, 428, 429}) {
    const ContentReference owner{std::string(size_bytes, 'n').replace(0, 1, 1, '/'), ContentId{{7}}};
    const std::string name =
        append_name_digest(get_alias_prefix(owner.name, *owner.content_id) + "/", digest);
    EXPECT_EQ(name.ends_with(format_hex(digest)), size_bytes <= 404) << size_bytes;
    EXPECT_EQ(validate_name(name).has_value(), size_bytes <= 428) << size_bytes;
    EXPECT_EQ(parse_alias_owner(name) == owner, size_bytes <= 428) << size_bytes;
    EXPECT_FALSE(parse_alias_owner(name.substr(0, std::min(name.size(), kMaxNameBytes) - 1))) << size_bytes;
  }
}

TEST(Name, EnforcesTheSizeLimit) {
  std::string name(kMaxNameBytes, 'a');
  name[0] = '/';
  EXPECT_TRUE(validate_name(name));
  EXPECT_THAT(validate_name(name + 'a').error().message, testing::HasSubstr("513 bytes"));
}

TEST(Name, IgnoresByteOrderMarkAndSurroundingWhitespace) {
  EXPECT_EQ(parse_name("\xEF\xBB\xBF /a/b \r\n").value(), "/a/b");
  EXPECT_EQ(parse_name_prefix("/a/b/\n").value(), "/a/b");
  EXPECT_EQ(parse_name_prefix(" / ").value(), "/");
  EXPECT_FALSE(parse_name_prefix("//"));
}

TEST(Name, PrefixMatchesWholeComponents) {
  EXPECT_TRUE(has_name_prefix("/a/b", "/"));
  EXPECT_TRUE(has_name_prefix("/a/b", "/a"));
  EXPECT_TRUE(has_name_prefix("/a", "/a"));
  EXPECT_FALSE(has_name_prefix("/ab", "/a"));
  EXPECT_FALSE(has_name_prefix("/a", "/a/b"));
}

TEST(Name, ParsesPinnedReferences) {
  const ContentReference reference{.name = "/a", .content_id = ContentId{compute_sha256({})}};
  EXPECT_EQ(parse_content_reference(to_string(reference) + "\r\n").value(), reference);
  EXPECT_EQ(parse_content_reference("/a").value().content_id, std::nullopt);
  EXPECT_FALSE(parse_content_reference("/a@"));
  EXPECT_FALSE(parse_content_reference("/a@1234"));
}

}  // namespace
}  // namespace rankcast
