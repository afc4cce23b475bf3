#include <gmock/gmock.h>

#include "rankcast/fetch.hpp"

namespace rankcast::client {
namespace {

TEST(PathSyntaxTest, ParsesEveryOptionAndIgnoresWhitespace) {
  const Path path =
      parse_path(" [::1]:1, router.example:2 ,interface = eth0,source=::1,budget=2 mib,backup\r\n");
  EXPECT_THAT(path.routers, testing::ElementsAre("[::1]:1", "router.example:2"));
  EXPECT_EQ(path.interface_name, "eth0");
  EXPECT_EQ(path.source_address, "::1");
  EXPECT_EQ(path.budget_bytes, 2 << 20);
  EXPECT_TRUE(path.is_backup);
  EXPECT_EQ(parse_path("[::1]:1, label = fibre").label, "fibre");
  EXPECT_THAT(parse_path(" HTTPS://cdn.example/a=b/ ,backup").routers,
              testing::ElementsAre("HTTPS://cdn.example/a=b/"));
  EXPECT_EQ(parse_path(" [::1]:1,backup ").label, "[::1]:1,backup");
}

TEST(PathSyntaxTest, NamesTheCauseOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "router addresses"},
      {"backup", "router addresses"},
      {"127.0.0.1", "HOST:PORT"},
      {"127.0.0.1:0", "port 0"},
      {"127.0.0.1:1,interface=", "has no value"},
      {"127.0.0.1:1,device=eth0", "'device' is unknown"},
      {"127.0.0.1:1,budget=1MB,budget=2MB", "repeated"},
      {"127.0.0.1:1,interface=0123456789abcdef", "exceeds 15 bytes"},
      {"https://", "must be https://HOST"},
      {"https://cdn.example/a?token=1", "without spaces, '?' or '#'"},
      {"https://user:secret@cdn.example/", "user name or password"},
      {"127.0.0.1:1,https://cdn.example", "a path of its own"},
      {"127.0.0.1:1,source=::1", "IP version"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_path(test_case.first); },
                testing::ThrowsMessage<Exception>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace rankcast::client
