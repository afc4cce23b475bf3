#include "mirror/http_connection.hpp"

#include "base/version.hpp"
#include "content/name.hpp"
#include "proxy/tunnel_socket.hpp"
#include "runtime/curl_library.hpp"

namespace rankcast {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl takes its integers as `long`.
using CurlInteger = long;
// NOLINTEND(google-runtime-int)

constexpr CurlInteger kConnectTimeoutSeconds = 10;

/// A response fails if it stays below this rate for this time.
constexpr CurlInteger kMinBytesPerSecond = 1000;
constexpr CurlInteger kStallTimeoutSeconds = 5;

constexpr CurlInteger kMaxRedirectCount = 5;
constexpr CurlInteger kReceiveBufferBytes = 256 << 10;
constexpr int kCancellationCheckMilliseconds = 20;

constexpr CurlInteger kStatusOk = 200;
constexpr CurlInteger kStatusPartialContent = 206;
constexpr CurlInteger kStatusForbidden = 403;  // An object store sends it for a missing file.
constexpr CurlInteger kStatusNotFound = 404;
constexpr CurlInteger kStatusRangeNotSatisfiable = 416;

Result<> make_truncation_error() { return make_error(ErrorCode::kUntrusted, "the file is truncated"); }

/// Passes the requested part of a body to its handler.
struct ResponseReader {
  const HttpRequest* request;
  CURL* handle;
  HttpTraffic* traffic;
  std::optional<size_t> offset;    ///< In the file, of the next byte of the body.
  std::optional<Result<>> result;  ///< Set if the reader has ended the transfer.
  std::exception_ptr exception;

  [[nodiscard]] CurlInteger get_status() const {
    CurlInteger status = 0;
    get_curl_library().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

  [[nodiscard]] Result<> check_status() const {
    const CurlInteger status = get_status();
    if (status == kStatusOk || status == kStatusPartialContent) return {};
    if (status == kStatusRangeNotSatisfiable) return make_truncation_error();
    return make_error(status == kStatusNotFound || status == kStatusForbidden ? ErrorCode::kNotFound
                                                                              : ErrorCode::kUnavailable,
                      "HTTP status {}", status);
  }

  void read_body(ByteSpan bytes) {
    traffic->received_bytes += bytes.size();
    if (!offset) {
      if (const Result<> status_result = check_status(); !status_result) {
        result = status_result;
        return;
      }
      // A server may ignore the range. The hashes detect one that sends another range.
      offset = get_status() == kStatusPartialContent ? request->start_offset : 0;
      if (offset != request->start_offset) traffic->has_ignored_range = true;
    }
    const size_t begin = std::clamp(request->start_offset, *offset, *offset + bytes.size()) - *offset;
    const size_t end = std::min(request->end_offset - *offset, bytes.size());
    *offset += end;
    const Result<> handler_result = request->handle_bytes(bytes.subspan(begin, end - begin));
    if (!handler_result || end < bytes.size()) result = handler_result;
  }
};

size_t handle_body_bytes(char* data, size_t /*item_size*/, size_t size_bytes, void* context) noexcept {
  auto& reader = *static_cast<ResponseReader*>(context);
  try {
    reader.read_body({reinterpret_cast<const uint8_t*>(data), size_bytes});
  } catch (const std::exception&) {
    reader.exception = std::current_exception();
  }
  return reader.result || reader.exception ? 0 : size_bytes;
}

/// Returns nullopt if it is cancelled. curl_easy_perform() would notice that only once per second.
std::optional<CURLcode> run_transfer(CURLM* multi_handle, CURL* handle,
                                     const std::atomic<bool>& is_cancelled) {
  const CurlLibrary& curl = get_curl_library();
  std::optional<CURLcode> code;
  CURLMcode multi_code = CURLM_OK;
  if (!run_curl_calls([&] { multi_code = curl.multi_add_handle(multi_handle, handle); })) return std::nullopt;
  while (multi_code == CURLM_OK && !code && !is_cancelled) {
    int count = 0;
    if (!run_curl_calls([&] { multi_code = curl.multi_perform(multi_handle, &count); })) break;
    if (const CURLMsg* message = curl.multi_info_read(multi_handle, &count)) {
      code = message->data.result;
    } else if (multi_code == CURLM_OK) {
      multi_code = curl.multi_poll(multi_handle, nullptr, 0, kCancellationCheckMilliseconds, nullptr);
    }
  }
  run_curl_calls([&] { curl.multi_remove_handle(multi_handle, handle); });
  return multi_code == CURLM_OK ? code : CURLE_OUT_OF_MEMORY;
}

std::string describe_failure(CURL* handle, CURLcode code, std::string_view error_text,
                             const ProxySettings& settings) {
  const CurlLibrary& curl = get_curl_library();
  CurlInteger status = 0;
  curl.easy_getinfo(handle, CURLINFO_HTTP_CONNECTCODE, &status);
  if (settings.proxy && status != 0 && !is_success_status(static_cast<int>(status)))
    return describe_tunnel_refusal(*settings.proxy, "for the mirror", static_cast<int>(status));
  // libcurl quotes a proxy URL that it cannot use, with its password.
  if (error_text.starts_with("Unsupported proxy")) return "the proxy URL of the environment is unsupported";
  if (!settings.ambiguous_variable_name.empty())
    return fmt::format("{}; percent-encode the user name and password in the variable {}",
                       curl.easy_strerror(code), settings.ambiguous_variable_name);
  return error_text.empty() ? curl.easy_strerror(code) : std::string(error_text);
}

}  // namespace

Result<> HttpConnection::open_handles() {
  if (easy_handle_) return {};
  RANKCAST_RETURN_IF_ERROR(load_curl_library());
  const CurlLibrary& curl = get_curl_library();
  multi_handle_ = {curl.multi_init(),
                   [&curl](void* handle) { run_curl_calls([&] { curl.multi_cleanup(handle); }); }};
  if (multi_handle_)
    easy_handle_ = {curl.easy_init(),
                    [&curl](void* handle) { run_curl_calls([&] { curl.easy_cleanup(handle); }); }};
  if (!easy_handle_) return make_error(ErrorCode::kUnavailable, "libcurl cannot allocate a handle");
  const auto set_option = [&](CURLoption option, auto value) {
    curl.easy_setopt(easy_handle_.get(), option, value);
  };
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_QUICK_EXIT, 1L);  // A cancellation does not wait for a DNS lookup.
  set_option(CURLOPT_USERAGENT, fmt::format("rankcast/{}", get_release_version()).c_str());
  set_option(CURLOPT_FOLLOWLOCATION, 1L);
  set_option(CURLOPT_MAXREDIRS, kMaxRedirectCount);
  set_option(CURLOPT_REDIR_PROTOCOLS_STR, "https");
  // Each connection has one request at a time, for which HTTP/2 adds only flow control and copies.
  set_option(CURLOPT_HTTP_VERSION, CurlInteger{CURL_HTTP_VERSION_1_1});
  set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  set_option(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  set_option(CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
  set_option(CURLOPT_SSL_OPTIONS, CurlInteger{CURLSSLOPT_REVOKE_BEST_EFFORT});
  set_option(CURLOPT_WRITEFUNCTION, handle_body_bytes);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): libcurl reads the proxy variables on this thread too.
  if (const char* path = std::getenv("SSL_CERT_FILE"); path != nullptr && *path != '\0')
    set_option(CURLOPT_CAINFO, path);
  // Otherwise libcurl reads the environment itself, for SOCKS and for http_proxy.
  const ProxySettings& settings = options_->proxy_settings;
  if (settings.is_from_option ||
      (settings.error_message.empty() && to_lowercase(options_->base_url).starts_with("https:")))
    set_option(CURLOPT_PROXY, settings.proxy.value_or(HttpProxy{}).url.c_str());
  set_option(CURLOPT_NOPROXY, settings.curl_no_proxy_list.c_str());
  if (!options_->interface_name.empty())
    set_option(CURLOPT_INTERFACE, ("if!" + options_->interface_name).c_str());
  if (!options_->source_address.empty())
    set_option(CURLOPT_INTERFACE, ("host!" + options_->source_address).c_str());
  return {};
}

Result<> HttpConnection::run_request(const HttpRequest& request, const std::atomic<bool>& is_cancelled) {
  RANKCAST_RETURN_IF_ERROR(open_handles());
  const CurlLibrary& curl = get_curl_library();
  CURL* handle = easy_handle_.get();
  ResponseReader reader{&request, handle, traffic_};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  const std::string range = fmt::format("{}-{}", request.start_offset, request.end_offset - 1);
  curl.easy_setopt(handle, CURLOPT_URL, fmt::format("{}/{}", options_->base_url, request.path).c_str());
  curl.easy_setopt(handle, CURLOPT_RANGE, request.is_range ? range.c_str() : nullptr);
  curl.easy_setopt(handle, CURLOPT_WRITEDATA, &reader);
  curl.easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
  const std::optional<CURLcode> code = run_transfer(multi_handle_.get(), handle, is_cancelled);
  curl.easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
  CurlInteger size_bytes = 0;
  if (curl.easy_getinfo(handle, CURLINFO_REQUEST_SIZE, &size_bytes) == CURLE_OK)
    traffic_->sent_bytes += size_bytes;
  if (curl.easy_getinfo(handle, CURLINFO_HEADER_SIZE, &size_bytes) == CURLE_OK)
    traffic_->received_bytes += size_bytes;

  if (reader.exception) std::rethrow_exception(reader.exception);
  if (reader.result) return *reader.result;
  if (!code) return make_error(ErrorCode::kUnavailable, "the request is cancelled");
  if (*code != CURLE_OK)
    return make_error(ErrorCode::kUnavailable, "{}",
                      describe_failure(handle, *code, error_text.data(), options_->proxy_settings));
  RANKCAST_RETURN_IF_ERROR(reader.check_status());
  if (request.is_range && reader.offset != request.end_offset) return make_truncation_error();
  return {};
}

}  // namespace rankcast
