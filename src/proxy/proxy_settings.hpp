// Which HTTP proxy a client uses, and for which hosts. No message of this file quotes a URL, which can have a
// password.
#pragma once

#include <optional>

#include "runtime/address_resolution.hpp"

namespace rankcast {

/// The value of the proxy option that disables the environment variables.
inline constexpr std::string_view kNoProxyOption = "none";

struct HttpProxy {
  std::string url;
  std::string address;                     ///< HOST:PORT.
  std::optional<std::string> credentials;  ///< USER:PASSWORD, without percent-encoding.
};

/// Parses [http://][USER[:PASSWORD]@]HOST[:PORT]. The error is kInvalidArgument, or kUnavailable without
/// libcurl.
Result<HttpProxy> parse_proxy_url(std::string_view url);

/// `list` has the syntax of no_proxy. `host` is a DNS name or an IP address without brackets.
bool is_host_in_no_proxy_list(std::string_view list, std::string_view host);

struct ProxySettings {
  std::optional<HttpProxy> proxy;
  std::string no_proxy_list;
  std::string curl_no_proxy_list;  ///< Only the entries of the variable, in the syntax of libcurl.
  std::string error_message;       ///< Why an environment variable is ignored.
  bool is_from_option = false;

  /// Set if libcurl can take a part of the password in that variable for a host or port, and quote it.
  std::string ambiguous_variable_name;

  /// `host` is a DNS name or an IP address without brackets.
  [[nodiscard]] bool is_used_for(std::string_view host) const {
    return proxy && !is_host_in_no_proxy_list(no_proxy_list, host);
  }
};

/// `option` is a URL, kNoProxyOption, or empty for the environment variables. Only an invalid `option` is an
/// error.
Result<ProxySettings> load_proxy_settings(std::string_view option);

/// Returns the address that stands for a DNS name that only the proxy can resolve. It is in the discard-only
/// prefix 100::/64 (RFC 6666), so UDP packets to it reach nobody.
SocketAddress make_placeholder_address(const HostAndPort& router);
bool is_placeholder_address(const SocketAddress& address);

}  // namespace rankcast
