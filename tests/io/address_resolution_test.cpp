#include "runtime/address_resolution.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(AddressResolutionTest, AcceptsEachFormOfHost) {
  for (const auto& [text, expected] : {std::pair{"127.0.0.1:6363", "127.0.0.1:6363"},
                                       {" 0.0.0.0:0\r\n", "0.0.0.0:0"},
                                       {"[::1]:65535", "[::1]:65535"},
                                       {"[2001:DB8:0::1]:1", "[2001:db8::1]:1"},
                                       {"localhost:80", "127.0.0.1:80"}}) {
    EXPECT_EQ(resolve_address(text).value().to_string(), expected);
  }
}

TEST(AddressResolutionTest, RejectsInvalidSyntax) {
  for (const char* text : {"", "6363", ":6363", "localhost", "localhost:", "localhost:65536", "localhost:-1",
                           "localhost:80x", "::1:80", "[::1]", "[::1:80", "[name]:80", "10.1:80",
                           "1.2.3.256:80", "udp://localhost:80", "a b:80"}) {
    const Result<HostAndPort> result = parse_host_and_port(text);
    ASSERT_FALSE(result) << text;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace rankcast
