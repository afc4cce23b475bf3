#include "proxy/proxy_client.hpp"

#include <gmock/gmock.h>

#include "proxy/tunnel_socket.hpp"

namespace rankcast {
namespace {

using testing::HasSubstr;

struct SocketState {
  std::string sent_text;
  std::string unread_text;
  bool is_output_watched = false;
};

/// Transfers one byte per call.
class FakeSocket final : public StreamSocket {
 public:
  explicit FakeSocket(SocketState& state) : state_(&state) {}

  std::optional<size_t> send_bytes(ByteSpan bytes) override {
    state_->sent_text += static_cast<char>(bytes.front());
    return 1;
  }

  std::optional<size_t> receive_bytes(MutableByteSpan buffer) override {
    if (state_->unread_text.empty()) return 0;
    buffer.front() = state_->unread_text.front();
    state_->unread_text.erase(0, 1);
    return 1;
  }

  void watch_output(bool is_watched) override { state_->is_output_watched = is_watched; }

 private:
  SocketState* state_;
};

class ProxyClientTest : public testing::Test {
 protected:
  std::unique_ptr<StreamSocket> open_tunnel(Duration time, uint16_t router_port = 443) {
    return client.open_tunnel(TimePoint(time), {.remote = {.port = router_port}}, "edge.test",
                              [this](const SocketAddress&) { return std::make_unique<FakeSocket>(state); });
  }

  /// Returns the result of the last read.
  std::optional<size_t> deliver_text(StreamSocket& tunnel, std::string text) {
    state.unread_text = std::move(text);
    std::array<uint8_t, 16> buffer{};
    std::optional<size_t> size_bytes = 0;
    while (size_bytes && !state.unread_text.empty()) size_bytes = tunnel.receive_bytes(buffer);
    return size_bytes;
  }

  SocketState state;
  ProxyClient client{{.proxy = parse_proxy_url("Aladdin:open%20sesame@192.0.2.1:3128").value()}};
};

TEST_F(ProxyClientTest, TunnelBlocksUntilTheFinalResponse) {
  const auto tunnel = open_tunnel(0s);
  tunnel->watch_output(true);
  while (state.is_output_watched) ASSERT_EQ(tunnel->send_bytes(as_byte_span("x")), 0);
  EXPECT_THAT(state.sent_text,
              testing::StartsWith("CONNECT edge.test:443 HTTP/1.1\r\nHost: edge.test:443\r\n"));
  EXPECT_THAT(state.sent_text,
              testing::EndsWith("Proxy-Authorization: Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==\r\n\r\n"));
  EXPECT_EQ(deliver_text(*tunnel, "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\nVia: x\n"), 0);
  EXPECT_EQ(tunnel->send_bytes(as_byte_span("x")), 0);
  EXPECT_EQ(client.describe_error(0), "the proxy 192.0.2.1:3128 has not answered CONNECT edge.test:443");

  EXPECT_EQ(deliver_text(*tunnel, "\ny"), 1);
  EXPECT_TRUE(state.is_output_watched);
  EXPECT_EQ(tunnel->send_bytes(as_byte_span("x")), 1);
  EXPECT_EQ(client.describe_error(0), "");
}

TEST_F(ProxyClientTest, InvalidResponsesCloseTheTunnel) {
  Duration time{};
  for (const auto& [response, message] :
       {std::pair<std::string, const char*>("HTTP/1.1 407 Denied\r\n\r\n", "status 407; it does not accept"),
        {"SSH-2.0\r\n", "not HTTP"},
        {"HTTP/1.1 2000 OK\r\n\r\n", "not HTTP"},
        {std::string(ConnectResponseParser::kMaxHeaderBytes + 1, 'x'), "header of over"}}) {
    EXPECT_EQ(deliver_text(*open_tunnel(time += 1min), response), std::nullopt);
    EXPECT_THAT(client.describe_error(0), HasSubstr(message));
  }
}

TEST_F(ProxyClientTest, RacingAttemptsBackOffUntilTheRouterAnswers) {
  std::vector<Duration> open_times;
  for (Duration time{}; time < 30s; time += 250ms) {
    if (open_tunnel(time)) open_times.push_back(time);
  }
  EXPECT_THAT(open_times, testing::ElementsAre(0s, 1s, 3s, 7s, 15s, 23s));
  deliver_text(*open_tunnel(31s), "HTTP/1.1 200 OK\r\n\r\ny");
  EXPECT_TRUE(open_tunnel(31s));
}

TEST_F(ProxyClientTest, AllRoutersShareOneRateLimit) {
  int tunnel_count = 0;
  for (uint16_t port = 1; port <= 80; ++port) tunnel_count += open_tunnel(0s, port) ? 1 : 0;
  EXPECT_EQ(tunnel_count, ProxyClient::kMaxTunnelsPerSecond);
}

}  // namespace
}  // namespace rankcast
