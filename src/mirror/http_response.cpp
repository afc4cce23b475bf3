#include "mirror/http_response.hpp"

#include <charconv>

#include "content/name.hpp"
#include "runtime/curl_library.hpp"
#include "runtime/platform.hpp"

namespace rankcast {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpPartialContent = 206;
constexpr int kHttpForbidden = 403;  // An object store sends it for a missing file.
constexpr int kHttpNotFound = 404;
constexpr int kHttpGone = 410;
constexpr int kHttpRangeNotSatisfiable = 416;

constexpr std::chrono::seconds kMaxRetryAfter = 10min;
constexpr size_t kMaxRedirectBodyBytes = size_t{64} << 10;

Result<> make_truncation_error() { return make_error(ErrorCode::kUntrusted, "the file is truncated"); }

/// Parses the digits at the start of `text`.
template <class Integer>
std::optional<Integer> parse_leading_integer(std::string_view text) {
  Integer value = 0;
  const std::errc error = std::from_chars(text.data(), text.data() + text.size(), value).ec;
  return error == std::errc{} ? std::optional(value) : std::nullopt;
}

/// Returns microseconds since the Unix epoch.
std::optional<uint64_t> parse_http_date(std::string_view text) {
  constexpr int64_t kMaxSeconds = int64_t{1} << 36;
  const int64_t seconds = get_curl_library().getdate(std::string(text).c_str(), nullptr);
  return seconds >= 0 && seconds < kMaxSeconds ? std::optional<uint64_t>(seconds * (1s / 1us)) : std::nullopt;
}

}  // namespace

void ResponseHeader::add_line(std::string_view line) {
  const auto get_text_after = [](std::string_view text, char delimiter) {
    return trim_text(text.substr(std::min(text.find(delimiter), text.size() - 1) + 1));
  };
  if (line.starts_with("HTTP/")) {
    *this = {.status = parse_leading_integer<int>(get_text_after(line, ' ')).value_or(0)};
    return;
  }
  const std::string name = to_lowercase(line.substr(0, line.find(':')));
  if (name == "content-range")
    range_offset = parse_leading_integer<size_t>(get_text_after(get_text_after(line, ':'), ' '));
  if (name == "date") date = parse_http_date(get_text_after(line, ':'));
  if (name == "retry-after") retry_after = get_text_after(line, ':');
}

Duration ResponseHeader::get_retry_delay() const {
  uint64_t seconds = parse_leading_integer<uint64_t>(retry_after).value_or(0);
  if (const std::optional<uint64_t> time = seconds == 0 ? parse_http_date(retry_after) : std::nullopt)
    seconds = (*time - std::min(*time, date.value_or(get_unix_timestamp()))) / (1s / 1us);
  return std::chrono::seconds(std::min<uint64_t>(seconds, kMaxRetryAfter.count()));
}

template <class Function>
size_t ResponseReader::run_callback(size_t size_bytes, const Function& function) noexcept {
  received_bytes_ += size_bytes;
  traffic_->received_bytes += size_bytes;
  try {
    function();
  } catch (const std::exception&) {
    exception_ = std::current_exception();
  }
  return result_ || exception_ ? 0 : size_bytes;
}

size_t ResponseReader::handle_header_line(char* data, size_t /*item_size*/, size_t size_bytes,
                                          void* context) noexcept {
  auto& reader = *static_cast<ResponseReader*>(context);
  return reader.run_callback(size_bytes, [&] { reader.header_.add_line({data, size_bytes}); });
}

size_t ResponseReader::handle_body_bytes(char* data, size_t /*item_size*/, size_t size_bytes,
                                         void* context) noexcept {
  auto& reader = *static_cast<ResponseReader*>(context);
  return reader.run_callback(size_bytes,
                             [&] { reader.read_body({reinterpret_cast<const uint8_t*>(data), size_bytes}); });
}

const std::optional<Result<>>& ResponseReader::get_early_result() const {
  if (exception_) std::rethrow_exception(exception_);
  return result_;
}

Result<> ResponseReader::check_response() const {
  RANKCAST_RETURN_IF_ERROR(check_status());
  return request_->is_range && offset_ != request_->end_offset ? make_truncation_error() : Result<>();
}

Result<> ResponseReader::check_status() const {
  const int status = header_.status;
  if (status == kHttpOk || status == kHttpPartialContent) return {};
  if (status == kHttpRangeNotSatisfiable) return make_truncation_error();
  return make_error(status == kHttpNotFound || status == kHttpGone || status == kHttpForbidden
                        ? ErrorCode::kNotFound
                        : ErrorCode::kUnavailable,
                    "HTTP status {}", status);
}

// A server may ignore the range, or extend it to its own blocks.
Result<> ResponseReader::start_body() {
  RANKCAST_RETURN_IF_ERROR(check_status());
  const size_t offset = header_.status == kHttpOk ? 0 : header_.range_offset.value_or(request_->start_offset);
  if (offset > request_->start_offset)
    return make_error(ErrorCode::kUnavailable, "the response starts at byte {} instead of {}", offset,
                      request_->start_offset);
  if (header_.status == kHttpOk && request_->start_offset > 0) traffic_->has_ignored_range = true;
  offset_ = offset;
  return {};
}

void ResponseReader::read_body(ByteSpan bytes) {
  // The connection stays open only if the body of a redirect is read.
  if (header_.is_redirect() && received_bytes_ <= kMaxRedirectBodyBytes) return;
  if (const Result<> result = offset_ ? Result<>() : start_body(); !result || !offset_) {
    result_ = result;
    return;
  }
  const size_t begin = std::clamp(request_->start_offset, *offset_, *offset_ + bytes.size()) - *offset_;
  const size_t end = std::min(request_->end_offset - *offset_, bytes.size());
  *offset_ += end;
  const Result<> handler_result = request_->handle_bytes(bytes.subspan(begin, end - begin));
  if (!handler_result || end < bytes.size()) result_ = handler_result;
}

}  // namespace rankcast
