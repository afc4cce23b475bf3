#include "mirror/http_connection.hpp"

#include <fmt/ranges.h>

#include "base/version.hpp"
#include "mirror/http_response.hpp"
#include "proxy/tunnel_socket.hpp"
#include "runtime/curl_library.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl takes its integers as `long`.
using CurlInteger = long;
// NOLINTEND(google-runtime-int)

constexpr Duration kMinConnectTimeout = 10s;

/// The address that has failed a request can be the only reachable one.
constexpr Duration kFailoverConnectTimeout = 2s;

/// A response fails if it has fewer bytes in this time. A cold cache, or a proxy, can need longer for the
/// first ones, so that timeout doubles whenever it has ended a new connection.
constexpr uint64_t kMinBytesPerStallTimeout = 500;
constexpr Duration kResponseStallTimeout = 5s;
constexpr int kMaxTimeoutDoublings = 4;

constexpr int kMaxRedirectCount = 5;
constexpr CurlInteger kReceiveBufferBytes = 256 << 10;
constexpr int kCancellationCheckMilliseconds = 20;

/// Sets options until one fails.
class OptionSetter {
 public:
  explicit OptionSetter(CURL* handle) : handle_(handle) {}

  template <class Value>
  void set_option(CURLoption option, Value value) {
    if (result_) check_code(option, get_curl_library().easy_setopt(handle_, option, value));
  }

  /// The option has no meaning for some versions or TLS libraries.
  template <class Value>
  void set_option_if_supported(CURLoption option, Value value) {
    const CURLcode code = get_curl_library().easy_setopt(handle_, option, value);
    if (code != CURLE_UNKNOWN_OPTION && code != CURLE_NOT_BUILT_IN) check_code(option, code);
  }

  [[nodiscard]] const Result<>& get_result() const { return result_; }

 private:
  void check_code(CURLoption option, CURLcode code) {
    if (code == CURLE_OK) return;
    result_ = make_error(ErrorCode::kUnavailable, "libcurl refuses its option {}: {}",
                         static_cast<int>(option), get_curl_library().easy_strerror(code));
  }

  CURL* handle_;
  Result<> result_;
};

/// Returns 0 or nullptr if libcurl does not have the value.
template <class Value>
Value get_transfer_info(CURL* handle, CURLINFO info) {
  Value value{};
  return get_curl_library().easy_getinfo(handle, info, &value) == CURLE_OK ? value : Value{};
}

std::string get_transfer_text(CURL* handle, CURLINFO info) {
  const char* text = get_transfer_info<const char*>(handle, info);
  return text != nullptr ? text : "";
}

/// Servers send spaces and UTF-8 in Location, which a URL cannot have.
std::string encode_location(std::string_view location) {
  const size_t path_index = std::min(location.find_first_of("/?", location.find("://") + 3), location.size());
  std::string url(location.substr(0, path_index));
  for (const char character : location.substr(path_index)) {
    const auto byte = static_cast<uint8_t>(character);
    url += byte <= ' ' || byte > '~' ? fmt::format("%{:02X}", byte) : std::string(1, character);
  }
  return url;
}

std::string describe_failure(CURL* handle, CURLcode code, std::string_view error_text,
                             const std::optional<MirrorProxy>& proxy) {
  const auto status = static_cast<int>(get_transfer_info<CurlInteger>(handle, CURLINFO_HTTP_CONNECTCODE));
  if (proxy && status != 0 && !is_success_status(status)) {
    const HttpProxy http_proxy =
        parse_proxy_url(proxy->url).value_or(HttpProxy{.address = proxy->endpoint.get_address()});
    return describe_tunnel_refusal(http_proxy, "for the mirror", status);
  }
  // libcurl quotes a proxy URL that it cannot use, with its password.
  if (error_text.starts_with("Unsupported proxy")) return "the proxy URL of the environment is unsupported";
  return error_text.empty() ? get_curl_library().easy_strerror(code) : std::string(error_text);
}

/// Detects a response that does not start, or that stops.
class ResponseStallDetector {
 public:
  explicit ResponseStallDetector(Duration first_bytes_timeout) : first_bytes_timeout_(first_bytes_timeout) {}

  bool is_stalled(CURL* handle, const ResponseReader& reader) {
    const TimePoint now = get_current_time();
    if (get_transfer_info<CurlInteger>(handle, CURLINFO_REQUEST_SIZE) == 0 ||
        reader.get_received_bytes() >= next_bytes_) {
      progress_time_ = now;
      next_bytes_ = reader.get_received_bytes() + kMinBytesPerStallTimeout;
    }
    return now >= progress_time_ + (reader.has_body() ? kResponseStallTimeout : first_bytes_timeout_);
  }

 private:
  Duration first_bytes_timeout_;
  TimePoint progress_time_;
  uint64_t next_bytes_ = 0;
};

}  // namespace

void HttpServerState::record_wrong_response(const std::string& path, bool has_bypassed_cache) {
  const std::scoped_lock lock(mutex_);
  if (has_bypassed_cache) {
    bypassed_paths_.erase(path);
  } else {
    bypassed_paths_.insert(path);
  }
}

bool HttpServerState::is_cache_bypassed(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  return bypassed_paths_.contains(path);
}

Result<> HttpConnection::open_handles() {
  if (easy_handle_) return {};
  const CurlLibrary& curl = get_curl_library();
  multi_handle_ = {curl.multi_init(),
                   [&curl](void* handle) { run_curl_calls([&] { curl.multi_cleanup(handle); }); }};
  Handle easy_handle(multi_handle_ ? curl.easy_init() : nullptr,
                     [&curl](void* handle) { run_curl_calls([&] { curl.easy_cleanup(handle); }); });
  if (!easy_handle) return make_error(ErrorCode::kUnavailable, "libcurl cannot allocate a handle");
  OptionSetter setter(easy_handle.get());
  setter.set_option(CURLOPT_NOSIGNAL, 1L);
  setter.set_option_if_supported(CURLOPT_QUICK_EXIT, 1L);  // For the names that only libcurl resolves.
  setter.set_option(CURLOPT_USERAGENT, fmt::format("rankcast/{}", get_release_version()).c_str());
  // Each connection has one request at a time, for which HTTP/2 adds only flow control and copies.
  setter.set_option(CURLOPT_HTTP_VERSION, CurlInteger{CURL_HTTP_VERSION_1_1});
  setter.set_option(CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  setter.set_option_if_supported(CURLOPT_SSL_OPTIONS, CurlInteger{CURLSSLOPT_REVOKE_BEST_EFFORT});
  setter.set_option(CURLOPT_HEADERFUNCTION, ResponseReader::handle_header_line);
  setter.set_option(CURLOPT_WRITEFUNCTION, ResponseReader::handle_body_bytes);
  setter.set_option_if_supported(CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
  setter.set_option_if_supported(CURLOPT_NOPROXY, "");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the library changes no variable.
  if (const char* path = std::getenv("SSL_CERT_FILE"); path != nullptr && *path != '\0') {
    setter.set_option(CURLOPT_CAINFO, path);
    setter.set_option_if_supported(CURLOPT_PROXY_CAINFO, path);
    setter.set_option_if_supported(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    setter.set_option_if_supported(CURLOPT_PROXY_CAPATH, static_cast<const char*>(nullptr));
  }
  // libcurl 8.10 ignores an address with the prefix "host!".
  if (!options_->source_address.empty()) {
    setter.set_option(CURLOPT_INTERFACE, options_->source_address.c_str());
  } else if (!options_->interface_name.empty()) {
    setter.set_option(CURLOPT_INTERFACE, ("if!" + options_->interface_name).c_str());
  }
  RANKCAST_RETURN_IF_ERROR(setter.get_result());
  easy_handle_ = std::move(easy_handle);
  return {};
}

Result<> HttpConnection::run_request(const HttpRequest& request, const std::atomic<bool>& is_cancelled) {
  const TimePoint now = get_current_time();
  if (const TimePoint retry_time = state_->retry_time; now < retry_time)
    return make_error(ErrorCode::kUnavailable, "the server accepts the next request in {} s (Retry-After)",
                      std::chrono::ceil<std::chrono::seconds>(retry_time - now).count());
  path_ = request.path;
  has_bypassed_cache_ = state_->is_cache_bypassed(path_);
  // Many CDNs ignore the Cache-Control of a request. The consoles of one minute share the new entry.
  std::string url = fmt::format("{}/{}", options_->base_url, path_);
  if (has_bypassed_cache_ && request.is_range)
    url += fmt::format("?minute={}", get_unix_timestamp() / (1min / 1us));
  for (int count = 0; count <= kMaxRedirectCount; ++count) {
    const Result<std::string> next_url = request_url(request, url, is_cancelled);
    if (!next_url &&
        (next_url.error().code == ErrorCode::kUntrusted || (has_bypassed_cache_ && !is_cancelled)))
      reject_response();
    RANKCAST_RETURN_IF_ERROR(next_url);
    if (next_url->empty()) return {};
    const std::string scheme = parse_url_endpoint(*next_url).value_or(UrlEndpoint{}).scheme;
    if (scheme != "https" &&
        (scheme != "http" || parse_url_endpoint(url).value_or(UrlEndpoint{}).scheme != "http"))
      return make_error(ErrorCode::kUnavailable, "the server redirects to a URL without https://");
    url = *next_url;
  }
  return make_error(ErrorCode::kUnavailable, "the server redirects more than {} times", kMaxRedirectCount);
}

Result<std::string> HttpConnection::resolve_server(const UrlEndpoint& server,
                                                   const std::atomic<bool>& is_cancelled) {
  // Only libcurl encodes an internationalized name.
  const auto is_unicode = [](char character) { return static_cast<signed char>(character) < 0; };
  if (server.host.starts_with('[') || parse_ip_address(server.host) ||
      std::ranges::any_of(server.host, is_unicode))
    return "";
  const auto addresses = state_->addresses.list_addresses(server.get_address(), is_cancelled);
  RANKCAST_RETURN_IF_ERROR(addresses);
  // libcurl reuses a connection by the name of its server.
  const auto peer = peer_addresses_.find(server.get_address());
  if (peer != peer_addresses_.end() && state_->addresses.has_failed(peer->first, peer->second)) {
    easy_handle_.reset();
    multi_handle_.reset();
    peer_addresses_.clear();
  }
  std::vector<std::string> texts;
  for (const IpAddress& address : *addresses)
    texts.push_back(address.is_ipv4() ? address.to_string() : fmt::format("[{}]", address.to_string()));
  return fmt::format("{}:{}", server.get_address(), fmt::join(texts, ","));
}

Result<std::string> HttpConnection::request_url(const HttpRequest& request, const std::string& url,
                                                const std::atomic<bool>& is_cancelled) {
  const Result<UrlEndpoint> server = parse_url_endpoint(url);
  RANKCAST_RETURN_IF_ERROR(server);
  const auto selected_proxy = options_->proxy_settings.select_mirror_proxy(*server);
  RANKCAST_RETURN_IF_ERROR(selected_proxy);
  const std::optional<MirrorProxy>& proxy = *selected_proxy;
  const UrlEndpoint& peer = proxy ? proxy->endpoint : *server;
  Result<std::string> addresses = resolve_server(peer, is_cancelled);
  RANKCAST_RETURN_IF_ERROR(addresses);
  RANKCAST_RETURN_IF_ERROR(open_handles());

  // Without a limit, a cache keeps a file for a part of its age. Only the ranges have signed hashes.
  std::string cache_field = has_bypassed_cache_ ? "Cache-Control: no-cache" : "Cache-Control: max-age=60";
  std::string coding_field = "Accept-Encoding: identity";
  curl_slist cache_entry{cache_field.data(), nullptr};
  curl_slist fields{coding_field.data(), has_bypassed_cache_ || !request.is_range ? &cache_entry : nullptr};
  curl_slist address_entry{addresses->data(), nullptr};
  const std::string range = fmt::format("{}-{}", request.start_offset, request.end_offset - 1);
  ResponseReader reader(request, *traffic_);
  CURL* handle = easy_handle_.get();
  OptionSetter setter(handle);
  setter.set_option(CURLOPT_URL, url.c_str());
  setter.set_option(CURLOPT_PROXY, proxy ? proxy->url.c_str() : "");
  setter.set_option(CURLOPT_RESOLVE, addresses->empty() ? nullptr : &address_entry);
  setter.set_option(CURLOPT_HTTPHEADER, &fields);
  setter.set_option(CURLOPT_RANGE, request.is_range ? range.c_str() : nullptr);
  setter.set_option(CURLOPT_HEADERDATA, &reader);
  setter.set_option(CURLOPT_WRITEDATA, &reader);
  RANKCAST_RETURN_IF_ERROR(setter.get_result());
  Result<> result = run_transfer(reader, peer, proxy, is_cancelled);

  const auto sent_bytes = get_transfer_info<CurlInteger>(handle, CURLINFO_REQUEST_SIZE);
  traffic_->sent_bytes += sent_bytes;
  const ResponseHeader& header = reader.get_header();
  server_time_ = header.date.value_or(0);
  if (const std::string location = get_transfer_text(handle, CURLINFO_REDIRECT_URL);
      header.is_redirect() && !location.empty())
    return encode_location(location);
  std::optional<IpAddress> address;
  if (const auto parsed = parse_ip_address(get_transfer_text(handle, CURLINFO_PRIMARY_IP));
      parsed && (sent_bytes > 0 || get_transfer_info<curl_off_t>(handle, CURLINFO_CONNECT_TIME_T) > 0))
    address = peer_addresses_[peer.get_address()] = *parsed;
  if (result) return "";
  if (const Duration delay = header.get_retry_delay(); delay > 0s)
    state_->retry_time = get_current_time() + delay;
  // A lookup often asks for a file that no server has.
  if (result.error().code != ErrorCode::kNotFound && !is_cancelled)
    state_->addresses.record_failure(peer.get_address(), address);
  if (proxy && server->scheme == "http" && header.status != 0)
    result.error().message += fmt::format(" through the proxy {}", peer.get_address());
  return tl::unexpected(result.error());
}

// curl_easy_perform() would notice a cancellation only once per second.
Result<> HttpConnection::run_transfer(ResponseReader& reader, const UrlEndpoint& peer,
                                      const std::optional<MirrorProxy>& proxy,
                                      const std::atomic<bool>& is_cancelled) {
  const CurlLibrary& curl = get_curl_library();
  CURLM* multi_handle = multi_handle_.get();
  CURL* handle = easy_handle_.get();
  int doubling_count = state_->timeout_doubling_count;
  const Duration timeout = apply_doublings(kResponseStallTimeout, doubling_count, kMaxTimeoutDoublings);
  const Duration connect_timeout = state_->addresses.has_failed_address(peer.get_address())
                                       ? kFailoverConnectTimeout
                                       : std::max(timeout, kMinConnectTimeout);
  std::array<char, CURL_ERROR_SIZE> error_text{};
  OptionSetter setter(handle);
  setter.set_option(CURLOPT_CONNECTTIMEOUT, static_cast<CurlInteger>(connect_timeout / 1s));
  setter.set_option(CURLOPT_ERRORBUFFER, error_text.data());
  RANKCAST_RETURN_IF_ERROR(setter.get_result());
  ResponseStallDetector detector(timeout);
  std::optional<CURLcode> code;
  CURLMcode multi_code = CURLM_OK;
  bool is_running = run_curl_calls([&] { multi_code = curl.multi_add_handle(multi_handle, handle); });
  while (is_running && multi_code == CURLM_OK && !code && !is_cancelled) {
    int count = 0;
    is_running = run_curl_calls([&] { multi_code = curl.multi_perform(multi_handle, &count); });
    if (const CURLMsg* message = curl.multi_info_read(multi_handle, &count)) {
      code = message->data.result;
    } else if (detector.is_stalled(handle, reader)) {
      code = CURLE_OPERATION_TIMEDOUT;
    } else if (is_running && multi_code == CURLM_OK) {
      multi_code = curl.multi_poll(multi_handle, nullptr, 0, kCancellationCheckMilliseconds, nullptr);
    }
  }
  run_curl_calls([&] { curl.multi_remove_handle(multi_handle, handle); });
  setter.set_option(CURLOPT_ERRORBUFFER, static_cast<char*>(nullptr));
  if (multi_code != CURLM_OK) code = CURLE_OUT_OF_MEMORY;

  if (const std::optional<Result<>>& result = reader.get_early_result()) return *result;
  if (!code) return make_error(ErrorCode::kUnavailable, "the request is cancelled");
  if (code == CURLE_OK) return reader.check_response();
  if (code == CURLE_OPERATION_TIMEDOUT && !reader.has_body() &&
      get_transfer_info<CurlInteger>(handle, CURLINFO_NUM_CONNECTS) > 0)
    state_->timeout_doubling_count.compare_exchange_strong(
        doubling_count, std::min(doubling_count + 1, kMaxTimeoutDoublings));
  return make_error(ErrorCode::kUnavailable, "{}", describe_failure(handle, *code, error_text.data(), proxy));
}

}  // namespace rankcast
