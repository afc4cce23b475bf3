// Blocking GET requests over one persistent connection. One thread uses it at a time.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "mirror/server_addresses.hpp"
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

/// What the connections of one mirror have learned about its servers. It is thread-safe.
struct HttpServerState {
  ServerAddresses addresses;
  std::atomic<int> timeout_doubling_count = 0;
  std::atomic<TimePoint> retry_time = TimePoint::min();  ///< From Retry-After.

  /// Makes the next requests for `path` bypass caches, because it has had wrong or expired bytes. If those
  /// have failed too, it ends that.
  void record_wrong_response(const std::string& path, bool has_bypassed_cache);
  bool is_cache_bypassed(const std::string& path);

 private:
  std::mutex mutex_;
  std::set<std::string> bypassed_paths_;
};

class ResponseReader;

class HttpConnection {
 public:
  /// The arguments outlive the connection, which opens with its first request.
  HttpConnection(const HttpOptions& options, HttpTraffic& traffic, HttpServerState& state)
      : options_(&options), traffic_(&traffic), state_(&state) {}

  /// The error is that of `request.handle_bytes`, ErrorCode::kNotFound for a missing file, or
  /// ErrorCode::kUnavailable. Another thread can set `is_cancelled`.
  Result<> run_request(const HttpRequest& request, const std::atomic<bool>& is_cancelled);

  /// Reports that the last request has had an expired file.
  void reject_response() { state_->record_wrong_response(path_, has_bypassed_cache_); }

  /// Returns the Date of the last response in microseconds since the Unix epoch, or 0.
  [[nodiscard]] uint64_t get_server_time() const { return server_time_; }

 private:
  using Handle = std::unique_ptr<void, std::function<void(void*)>>;

  Result<> open_handles();

  /// Returns the URL to which the server redirects, or an empty string once the request is complete.
  Result<std::string> request_url(const HttpRequest& request, const std::string& url,
                                  const std::atomic<bool>& is_cancelled);

  /// Returns the entry of CURLOPT_RESOLVE, or an empty string. It closes a connection to another address.
  Result<std::string> resolve_server(const UrlEndpoint& server, const std::atomic<bool>& is_cancelled);
  Result<> run_transfer(ResponseReader& reader, const UrlEndpoint& peer,
                        const std::optional<MirrorProxy>& proxy, const std::atomic<bool>& is_cancelled);

  const HttpOptions* options_;
  HttpTraffic* traffic_;
  HttpServerState* state_;
  std::string path_;  ///< Of the last request. So are the next two.
  bool has_bypassed_cache_ = false;
  uint64_t server_time_ = 0;
  std::map<std::string, IpAddress> peer_addresses_;  ///< Of the open connections, by HOST:PORT.
  Handle multi_handle_;
  Handle easy_handle_;
};

}  // namespace rankcast
