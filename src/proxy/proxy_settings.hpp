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

struct UrlEndpoint {
  std::string scheme;  ///< In lowercase.
  std::string host;    ///< An IPv6 address has brackets.
  std::string port;    ///< The default for a scheme other than http and https is that of a proxy.

  [[nodiscard]] std::string get_address() const { return host + ':' + port; }
};

/// The error is kUnavailable, and does not quote `url`.
Result<UrlEndpoint> parse_url_endpoint(const std::string& url);

/// A proxy of any scheme that libcurl supports.
struct MirrorProxy {
  std::string url;
  UrlEndpoint endpoint;
};

struct ProxySettings {
  struct Source {
    std::string variable_name;  ///< Empty for the option.
    std::string url;            ///< Empty for no proxy.
  };

  std::optional<HttpProxy> proxy;  ///< For routers. So are the next two.
  std::string no_proxy_list;
  std::string error_message;  ///< Why an environment variable is ignored.
  Source http_mirror_source;
  Source https_mirror_source;
  std::string mirror_no_proxy_list;

  /// Returns the proxy for a request to `server`, if it has one.
  [[nodiscard]] Result<std::optional<MirrorProxy>> select_mirror_proxy(const UrlEndpoint& server) const;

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
