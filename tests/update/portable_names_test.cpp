#include "packer/portable_names.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

std::string get_name_error(const std::vector<std::string>& names) {
  const Result<> result = check_portable_names("build", names);
  return result ? "" : result.error().message;
}

TEST(PortableNamesTest, RefusesNamesThatAPlatformCannotCreate) {
  for (const char* name : {"a:b",        "a<",
                           "a>",         "a\"",
                           "a\\b",       "a|",
                           "a?",         "a*",
                           "a.",         "a ",
                           "a\tb",       "\xFF",
                           "CON",        "nul.txt",
                           "Aux.tar.gz", "prn .txt",
                           "com1",       "LPT9.log",
                           "COM\u00B2",  "conout$",
                           "\u200D",     ".ran\u212Acast"}) {
    EXPECT_THAT(get_name_error({name}), testing::StartsWith("build/")) << name;
  }
  EXPECT_THAT(get_name_error({std::string(256, 'a')}), testing::HasSubstr("at most 255 bytes"));
}

TEST(PortableNamesTest, RefusesNamesThatAPlatformTakesForEqual) {
  const std::vector<std::vector<std::string>> pairs{
      {"Data", "data"}, {"\u00E4", "A\u0308"}, {"stra\u00DFe", "STRASSE"},
      {"\u0131", "I"},  {"ab", "a\u200Db"},    {"Level One.data", "LEVELO~1.DAT"}};
  for (const std::vector<std::string>& names : pairs)
    EXPECT_THAT(get_name_error(names), testing::HasSubstr("would collide")) << names.front();
}

TEST(PortableNamesTest, AcceptsSimilarNames) {
  EXPECT_EQ(get_name_error({"console", "com10", "a.con", "null.txt", ".hidden", " a", "a b", "a", "\u00E4",
                            "backup~1", "backup", "[x]+y;z=", ".rankcast", std::string(255, 'a')}),
            "");
}

}  // namespace
}  // namespace rankcast
