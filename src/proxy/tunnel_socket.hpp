// An HTTP CONNECT tunnel (RFC 9110, section 9.3.6) over a non-blocking socket. journal/http-proxies.md
// explains why libcurl does not open it.
#pragma once

#include <functional>

#include "proxy/proxy_settings.hpp"
#include "runtime/socket_driver.hpp"

namespace rankcast {

inline bool is_success_status(int status) { return status / 100 == 2; }

std::string describe_tunnel_refusal(const HttpProxy& proxy, std::string_view target, int status);

/// Reads the header of the proxy's final response.
class ConnectResponseParser {
 public:
  static constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

  /// Returns the status once the header is complete, and then must not be called again. It ignores the bytes
  /// after the header: a TLS server sends nothing before its client does.
  Result<std::optional<int>> add_bytes(ByteSpan bytes);

 private:
  std::string line_;
  std::optional<int> status_;
  size_t size_bytes_ = 0;
};

struct TunnelHandlers {
  /// Gets the status of the response, or the cause of its absence. It runs at most once.
  std::function<void(const Result<int>&)> handle_response;

  /// Runs whenever bytes from the target arrive.
  std::function<void()> handle_input;
};

/// `socket` connects to `proxy`, and `target` is HOST:PORT. The result blocks until the tunnel is open.
std::unique_ptr<StreamSocket> make_tunnel_socket(std::unique_ptr<StreamSocket> socket, const HttpProxy& proxy,
                                                 std::string_view target, TunnelHandlers handlers);

}  // namespace rankcast
