#include "proxy/tunnel_socket.hpp"

#include <openssl/evp.h>

#include <charconv>
#include <utility>

#include "base/version.hpp"

namespace rankcast {
namespace {

constexpr int kMinStatus = 100;
constexpr int kMinFinalStatus = 200;
constexpr int kMaxStatus = 599;
constexpr int kStatusForbidden = 403;
constexpr int kStatusProxyAuthenticationRequired = 407;

std::string_view get_status_hint(int status, const HttpProxy& proxy) {
  if (status == kStatusForbidden) return "; many proxies allow only port 443";
  if (status != kStatusProxyAuthenticationRequired) return "";
  return proxy.credentials ? "; it does not accept the user name and password by Basic authentication"
                           : "; its URL needs a user name and password";
}

std::optional<int> parse_status_line(std::string_view line) {
  constexpr size_t kStatusOffset = std::string_view("HTTP/1.1 ").size();
  if (!line.starts_with("HTTP/1.") || line.find(' ') != kStatusOffset - 1) return std::nullopt;
  int status = 0;
  std::from_chars(line.data() + kStatusOffset, line.data() + line.size(), status);
  return status >= kMinStatus && status <= kMaxStatus ? std::optional(status) : std::nullopt;
}

std::string encode_base64(std::string_view text) {
  Bytes digits((4 * ((text.size() + 2) / 3)) + 1);
  digits.resize(EVP_EncodeBlock(digits.data(), as_byte_span(text).data(), static_cast<int>(text.size())));
  return std::string(as_string_view(digits));
}

std::string format_connect_request(const HttpProxy& proxy, std::string_view target) {
  return fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\nUser-Agent: rankcast/{1}\r\n{2}\r\n", target,
                     get_release_version(),
                     proxy.credentials
                         ? fmt::format("Proxy-Authorization: Basic {}\r\n", encode_base64(*proxy.credentials))
                         : "");
}

class TunnelSocket final : public StreamSocket {
 public:
  TunnelSocket(std::unique_ptr<StreamSocket> socket, std::string request, TunnelHandlers handlers)
      : socket_(std::move(socket)), unsent_request_(std::move(request)), handlers_(std::move(handlers)) {}

  std::optional<size_t> send_bytes(ByteSpan bytes) override {
    if (state_ == State::kOpen) return socket_->send_bytes(bytes);
    if (state_ == State::kOpening && !unsent_request_.empty()) send_request();
    return get_blocked_result();
  }

  std::optional<size_t> receive_bytes(MutableByteSpan buffer) override {
    if (state_ != State::kOpen) {
      if (state_ == State::kOpening) receive_response();
      return get_blocked_result();
    }
    const std::optional<size_t> size_bytes = socket_->receive_bytes(buffer);
    if (size_bytes > 0U) handlers_.handle_input();
    return size_bytes;
  }

  void watch_output(bool is_watched) override {
    is_output_watched_ = is_watched;
    update_watch();
  }

 private:
  enum class State : uint8_t { kOpening, kOpen, kFailed };

  [[nodiscard]] std::optional<size_t> get_blocked_result() const {
    return state_ == State::kFailed ? std::nullopt : std::optional<size_t>(0);
  }

  /// The socket is writable while the response is awaited, which would make the loop spin.
  void update_watch() {
    socket_->watch_output(is_output_watched_ && (state_ == State::kOpen || !unsent_request_.empty()));
  }

  void send_request() {
    if (const std::optional<size_t> size_bytes = socket_->send_bytes(as_byte_span(unsent_request_))) {
      unsent_request_.erase(0, *size_bytes);
      update_watch();
    } else {
      handle_disconnection();
    }
  }

  void receive_response() {
    std::array<uint8_t, 4096> buffer{};
    const std::optional<size_t> size_bytes = socket_->receive_bytes(buffer);
    if (!size_bytes) {
      handle_disconnection();
    } else if (const auto status = parser_.add_bytes(ByteSpan(buffer).first(*size_bytes)); !status) {
      finish_opening(tl::unexpected(status.error()));
    } else if (const std::optional<int> final_status = *status) {
      finish_opening(*final_status);
    }
  }

  void handle_disconnection() {
    finish_opening(make_error(ErrorCode::kUnavailable, "{}",
                              unsent_request_.empty() ? "has closed the connection" : "is unreachable"));
  }

  void finish_opening(const Result<int>& status) {
    state_ = status && is_success_status(*status) ? State::kOpen : State::kFailed;
    update_watch();
    handlers_.handle_response(status);
  }

  std::unique_ptr<StreamSocket> socket_;
  std::string unsent_request_;
  TunnelHandlers handlers_;
  ConnectResponseParser parser_;
  State state_ = State::kOpening;
  bool is_output_watched_ = false;
};

}  // namespace

std::string describe_tunnel_refusal(const HttpProxy& proxy, std::string_view target, int status) {
  return fmt::format("the proxy {} answers CONNECT {} with status {}{}", proxy.address, target, status,
                     get_status_hint(status, proxy));
}

Result<std::optional<int>> ConnectResponseParser::add_bytes(ByteSpan bytes) {
  for (const char character : as_string_view(bytes)) {
    if (++size_bytes_ > kMaxHeaderBytes)
      return make_error(ErrorCode::kUnavailable, "has sent a header of over {} bytes", kMaxHeaderBytes);
    if (character != '\n') {
      line_ += character;
      continue;
    }
    const std::string line = std::exchange(line_, {});
    if (!status_) {
      status_ = parse_status_line(line);
      if (!status_) return make_error(ErrorCode::kUnavailable, "has sent a response that is not HTTP/1");
    } else if (line.empty() || line == "\r") {
      if (status_ >= kMinFinalStatus) return status_;
      status_.reset();
    }
  }
  return std::nullopt;
}

std::unique_ptr<StreamSocket> make_tunnel_socket(std::unique_ptr<StreamSocket> socket, const HttpProxy& proxy,
                                                 std::string_view target, TunnelHandlers handlers) {
  return std::make_unique<TunnelSocket>(std::move(socket), format_connect_request(proxy, target),
                                        std::move(handlers));
}

}  // namespace rankcast
