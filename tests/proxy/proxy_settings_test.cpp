#include "proxy/proxy_settings.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// Replaces all proxy variables. The tests have no other thread.
void set_proxy_variables(std::initializer_list<std::pair<const char*, const char*>> variables) {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  for (const char* name : {"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY", "no_proxy", "NO_PROXY"})
    ::unsetenv(name);
  for (const auto& [name, value] : variables) ::setenv(name, value, 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST(ProxyUrlTest, AcceptsTheUsualForms) {
  for (const char* url : {"http://proxy.test:3128", "proxy.test:3128", " HTTP://proxy.test:3128/\r\n"}) {
    EXPECT_EQ(parse_proxy_url(url).value().address, "proxy.test:3128");
    EXPECT_FALSE(parse_proxy_url(url).value().credentials);
  }
  EXPECT_EQ(parse_proxy_url("http://[2001:db8::1]").value().address, "[2001:db8::1]:1080");
  EXPECT_EQ(parse_proxy_url("http://a%5Cb:c%40d:e@proxy.test:80").value().credentials, "a\\b:c@d:e");
  EXPECT_EQ(parse_proxy_url("http://a@proxy.test:80").value().credentials, "a:");
}

TEST(ProxyUrlTest, ErrorsDoNotQuoteThePassword) {
  for (const char* url :
       {"socks5://a:1234@proxy.test", "https://a:1234@proxy.test", "http://a:1234/@proxy.test",
        "http://a:1234#@proxy.test", "http://a:1234@", "http://a:1234@proxy.test:0",
        "http://a:1234@proxy.test:65536", "http://a:1234@proxy test", "a:@1234@proxy.test"}) {
    const Result<HttpProxy> proxy = parse_proxy_url(url);
    ASSERT_FALSE(proxy) << url;
    EXPECT_EQ(proxy.error().code, ErrorCode::kInvalidArgument);
    EXPECT_EQ(proxy.error().message.find("1234"), std::string::npos);
  }
}

TEST(NoProxyListTest, MatchesDomainsAddressesAndRanges) {
  constexpr std::string_view kList =
      "Example.com, .lan *.corp,,192.0.2.7,198.51.100.0/24,2001:db8::/32,1.2.3.4/99";
  for (const char* host : {"example.com", "a.EXAMPLE.com.", "lan", "a.lan", "a.corp", "192.0.2.7",
                           "198.51.100.200", "2001:db8::1"})
    EXPECT_TRUE(is_host_in_no_proxy_list(kList, host)) << host;
  for (const char* host : {"myexample.com", "com", "192.0.2.70", "198.51.101.1", "2001:db9::1", "1.2.3.4"})
    EXPECT_FALSE(is_host_in_no_proxy_list(kList, host)) << host;
  EXPECT_TRUE(is_host_in_no_proxy_list("*", "192.0.2.1"));
  EXPECT_FALSE(is_host_in_no_proxy_list("", "example.com"));
}

TEST(ProxySettingsTest, OptionPrecedesTheVariables) {
  set_proxy_variables({{"https_proxy", ""}, {"HTTPS_PROXY", "a.test:1"}, {"all_proxy", "b.test:1"}});
  const auto get_address = [](std::string_view option) {
    return load_proxy_settings(option).value().proxy.value_or(HttpProxy{}).address;
  };
  EXPECT_EQ(get_address(""), "a.test:1");
  EXPECT_EQ(get_address("c.test:1"), "c.test:1");
  EXPECT_EQ(get_address("none"), "");
}

/// Returns the address of the proxy, an empty string for none, or the error.
std::string describe_mirror_proxy(const std::string& url) {
  const auto proxy = load_proxy_settings("").value().select_mirror_proxy(parse_url_endpoint(url).value());
  if (!proxy) return proxy.error().message;
  return *proxy ? (*proxy)->endpoint.get_address() : "";
}

TEST(ProxySettingsTest, AppliesTheNoProxyListToMirrors) {
  set_proxy_variables(
      {{"https_proxy", "proxy.test:1"}, {"no_proxy", " *.corp a.test,,10.0.0.0/8,fd00::/8\r"}});
  for (const char* url :
       {"https://cdn.corp", "https://a.test:8443/games", "https://10.1.2.3", "https://[fd00::1]"})
    EXPECT_EQ(describe_mirror_proxy(url), "") << url;
  EXPECT_EQ(describe_mirror_proxy("https://b.test"), "proxy.test:1");
  set_proxy_variables({{"https_proxy", "proxy.test:1"}, {"no_proxy", "a.test, *"}});
  EXPECT_EQ(describe_mirror_proxy("https://b.test"), "");
}

TEST(ProxySettingsTest, SelectsTheProxyOfAMirrorByItsScheme) {
  set_proxy_variables({{"https_proxy", "https://a.test"}, {"all_proxy", "socks5://user:p%40@b.test"}});
  EXPECT_EQ(describe_mirror_proxy("https://cdn.test"), "a.test:443");
  EXPECT_EQ(describe_mirror_proxy("http://cdn.test"), "b.test:1080");
}

TEST(ProxySettingsTest, QuotesNoPartOfAnUnencodedPasswordForAMirror) {
  for (const char* url : {"http://user:4711/x@a.test", "user:x@4711.test/y@a.test", "user:4711#@a.test:1"}) {
    set_proxy_variables({{"https_proxy", url}});
    const std::string text = describe_mirror_proxy("https://cdn.test");
    EXPECT_TRUE(text.find("https_proxy") != std::string::npos && text.find("4711") == std::string::npos)
        << text;
  }
}

TEST(ProxySettingsTest, OnlyTheOptionAppliesToLoopbackAddresses) {
  set_proxy_variables({{"https_proxy", "a.test:1"}});
  for (const char* host : {"localhost", "127.0.0.2", "::1"}) {
    EXPECT_FALSE(load_proxy_settings("").value().is_used_for(host));
    EXPECT_TRUE(load_proxy_settings("a.test:1").value().is_used_for(host));
  }
}

}  // namespace
}  // namespace rankcast
