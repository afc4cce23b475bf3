// Reads one response of libcurl: the header fields that a mirror depends on, and the requested part of the
// body.
#pragma once

#include <exception>

#include "base/time.hpp"
#include "mirror/http_connection.hpp"

namespace rankcast {

struct ResponseHeader {
  int status = 0;
  std::optional<size_t> range_offset;  ///< From Content-Range.
  std::optional<uint64_t> date;        ///< In microseconds since the Unix epoch.
  std::string retry_after;

  /// A status line starts a new header. It ignores a malformed field, and requires load_curl_library().
  void add_line(std::string_view line);

  /// Returns 0 without a valid Retry-After.
  [[nodiscard]] Duration get_retry_delay() const;
  [[nodiscard]] bool is_redirect() const { return status / 100 == 3; }
};

class ResponseReader {
 public:
  /// The arguments outlive the reader.
  ResponseReader(const HttpRequest& request, HttpTraffic& traffic) : request_(&request), traffic_(&traffic) {}

  /// These are CURLOPT_HEADERFUNCTION and CURLOPT_WRITEFUNCTION, with the reader as their `context`.
  static size_t handle_header_line(char* data, size_t item_size, size_t size_bytes, void* context) noexcept;
  static size_t handle_body_bytes(char* data, size_t item_size, size_t size_bytes, void* context) noexcept;

  [[nodiscard]] const ResponseHeader& get_header() const { return header_; }
  [[nodiscard]] bool has_body() const { return offset_.has_value(); }
  [[nodiscard]] uint64_t get_received_bytes() const { return received_bytes_; }

  /// Is set if the reader has ended the transfer. It throws an exception of HttpRequest::handle_bytes.
  [[nodiscard]] const std::optional<Result<>>& get_early_result() const;

  /// Returns the result of a response that has arrived completely.
  [[nodiscard]] Result<> check_response() const;

 private:
  template <class Function>
  size_t run_callback(size_t size_bytes, const Function& function) noexcept;
  [[nodiscard]] Result<> check_status() const;
  Result<> start_body();
  void read_body(ByteSpan bytes);

  const HttpRequest* request_;
  HttpTraffic* traffic_;
  ResponseHeader header_;
  uint64_t received_bytes_ = 0;
  std::optional<size_t> offset_;  ///< In the file, of the next byte of the body.
  std::optional<Result<>> result_;
  std::exception_ptr exception_;
};

}  // namespace rankcast
