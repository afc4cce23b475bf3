// Opens the tunnels of one loop through an HTTP proxy, at a rate that a shared proxy tolerates.
#pragma once

#include <map>

#include "base/rate_limiter.hpp"
#include "proxy/host_lookup.hpp"
#include "proxy/proxy_settings.hpp"
#include "runtime/connection_proxy.hpp"

namespace rankcast {

class ProxyClient final : public ConnectionProxy {
 public:
  static constexpr int kMaxTunnelsPerSecond = 4;

  /// Between two tunnels to one router. It doubles, until the router sends bytes through one.
  static constexpr Duration kMinRetryDelay = 1s;
  static constexpr int kMaxRetryDoublings = 3;

  explicit ProxyClient(ProxySettings settings) : settings_(std::move(settings)) {}

  [[nodiscard]] const ProxySettings& get_settings() const { return settings_; }

  /// Returns why the last tunnel on the link `socket_index` is not open, or an empty string.
  [[nodiscard]] std::string describe_error(uint16_t socket_index) const;

  [[nodiscard]] bool is_used_for(const SocketAddress& remote, const std::string& host) const override;
  std::unique_ptr<StreamSocket> open_tunnel(TimePoint now, const NetworkPath& path, const std::string& host,
                                            const SocketConnector& connect_socket) override;

 private:
  struct Backoff {
    TimePoint end_time = TimePoint::min();
    int attempt_count = 0;
  };

  struct Link {
    std::map<SocketAddress, Backoff> backoffs;  ///< By router.
    std::string error_message;
    size_t address_index = 0;  ///< Into the addresses of the proxy, modulo their count.
    bool has_failed = false;   ///< The last attempt has had no response, or a server error.
  };

  void handle_response(Link& link, const std::string& target, const Result<int>& status) const;
  void set_error(Link& link, std::string_view cause) const;

  ProxySettings settings_;
  std::map<uint16_t, Link> links_;
  RateLimiter rate_limiter_;
  HostLookup lookup_{settings_.proxy.value_or(HttpProxy{}).address};
};

}  // namespace rankcast
