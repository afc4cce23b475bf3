// Blocking GET requests over one persistent connection. One thread uses it at a time.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "proxy/proxy_settings.hpp"

namespace rankcast {

struct HttpOptions {
  std::string base_url;        ///< Without a trailing '/'.
  std::string interface_name;  ///< May be empty.
  std::string source_address;  ///< May be empty. It takes precedence over `interface_name`.
  ProxySettings proxy_settings;
};

struct HttpRequest {
  std::string path;  ///< Relative to HttpOptions::base_url.
  size_t start_offset = 0;
  size_t end_offset = 0;  ///< The request reads nothing beyond it.

  /// If false, the request is for the whole file, which can end before `end_offset`.
  bool is_range = true;

  /// Receives the bytes in order. An error ends the request.
  std::function<Result<>(ByteSpan)> handle_bytes;
};

/// Any thread may read it. The bytes are those of headers and bodies.
struct HttpTraffic {
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<bool> has_ignored_range = false;
};

class HttpConnection {
 public:
  /// The arguments outlive the connection, which opens with its first request.
  HttpConnection(const HttpOptions& options, HttpTraffic& traffic) : options_(&options), traffic_(&traffic) {}

  /// The error is that of `request.handle_bytes`, ErrorCode::kNotFound for a missing file, or
  /// ErrorCode::kUnavailable. Another thread can set `is_cancelled`.
  Result<> run_request(const HttpRequest& request, const std::atomic<bool>& is_cancelled);

 private:
  using Handle = std::unique_ptr<void, std::function<void(void*)>>;

  Result<> open_handles();

  const HttpOptions* options_;
  HttpTraffic* traffic_;
  Handle multi_handle_;
  Handle easy_handle_;
};

}  // namespace rankcast
