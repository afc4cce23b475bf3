// The conformance test of a Platform: timers, wake-ups and sockets. The tests of sockets need echo_server.py,
// whose HOST:PORT is in the environment variable RANKCAST_ECHO_SERVER.
#include "runtime/node_loop.hpp"

#include <gtest/gtest.h>

#include "runtime/address_resolution.hpp"
#include "runtime/platform.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

class PlatformLoopTest : public testing::Test, public Node {
 public:
  void handle_datagram(TimePoint /*now*/, const NetworkPath& source, ByteSpan datagram) override {
    last_source = source;
    datagrams.emplace_back(datagram.begin(), datagram.end());
  }

  TimePoint poll(TimePoint /*now*/, DatagramSink& sink) override {
    ++poll_count;
    for (const ConnectionEvent& event : sink.get_connections()->take_events())
      is_closed = is_closed || event.kind == ConnectionEvent::Kind::kClosed;
    if (first_poll_action) std::exchange(first_poll_action, {})(sink);
    if (poll_action) poll_action(sink);
    return deadline;
  }

  /// Nothing but the event under test wakes the loop before the deadline.
  void run_until(const std::function<bool()>& condition) {
    deadline = get_current_time() + 60s;
    loop->run_node(*this, [&] { return condition() || get_current_time() >= deadline; });
    ASSERT_LT(get_current_time(), deadline);
  }

  std::unique_ptr<NodeLoop> loop = get_platform().make_node_loop();
  std::function<void(DatagramSink&)> first_poll_action;
  std::function<void(DatagramSink&)> poll_action;
  TimePoint deadline;
  std::vector<Bytes> datagrams;
  NetworkPath last_source;
  size_t poll_count = 0;
  bool is_closed = false;
};

TEST_F(PlatformLoopTest, SleepsBetweenTimers) {
  ASSERT_TRUE(loop->open_socket({}, std::nullopt));
  int run_count = 0;
  loop->add_periodic_task(2500us, [&](TimePoint /*now*/) { ++run_count; });
  run_until([&] { return run_count == 20; });
  EXPECT_LT(poll_count, 100);
}

TEST_F(PlatformLoopTest, LosesNoWakeUp) {
  ThreadPoolExecutor executor(*loop, 1);
  for (int count = 0; count < 1000 && !HasFailure(); ++count) {
    bool is_complete = false;
    executor.submit_task(0, [] {}, [&](TimePoint /*now*/) { is_complete = true; });
    run_until([&] { return is_complete; });
  }
}

TEST_F(PlatformLoopTest, RefusesAnUnknownInterface) {
  const Result<uint16_t> result = loop->open_socket({.interface_name = "missing0"}, std::nullopt);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kInvalidArgument);
}

class PlatformSocketTest : public PlatformLoopTest {
 public:
  void SetUp() override {
    const char* server = std::getenv("RANKCAST_ECHO_SERVER");
    if (server == nullptr) GTEST_SKIP() << "RANKCAST_ECHO_SERVER is not set";
    path = {.remote = resolve_address(server).value(),
            .socket_index = loop->open_socket({}, std::nullopt).value()};
  }

  void exchange_datagrams(const std::vector<Bytes>& expected) {
    datagrams.clear();
    first_poll_action = [&](DatagramSink& sink) {
      for (const Bytes& datagram : expected) sink.send_datagram(path, datagram);
    };
    run_until([&] { return datagrams.size() >= expected.size(); });
    EXPECT_EQ(datagrams, expected);
    EXPECT_EQ(last_source.remote, path.remote);
    EXPECT_EQ(last_source.socket_index, path.socket_index);
  }

  void open_connection() {
    path.protocol = TransportProtocol::kTcp;
    first_poll_action = [&](DatagramSink& sink) {
      path.connection_id = sink.get_connections()->open_connection(path, SegmentSize::kDefault);
    };
    run_until([] { return true; });
  }

  NetworkPath path;
};

TEST_F(PlatformSocketTest, ExchangesDatagramsOnNewAndReplacedSockets) {
  exchange_datagrams({Bytes(1, 1), Bytes(kMaxDatagramBytes, 2), Bytes(100, 3)});
  EXPECT_EQ(loop->open_socket({}, path.socket_index), path.socket_index);
  exchange_datagrams(std::vector(150, Bytes(10, 4)));
  loop->remove_socket(path.socket_index);
  path.socket_index = loop->open_socket({}, std::nullopt).value();
  exchange_datagrams({Bytes(1, 5)});
}

TEST_F(PlatformSocketTest, StreamDeliversInOrder) {
  constexpr size_t kDatagramCount = 5000;
  const auto make_datagram = [](size_t index) {
    return Bytes(1 + (index * 7 % kMaxDatagramBytes), static_cast<uint8_t>(index));
  };
  open_connection();
  size_t sent_count = 0;
  poll_action = [&](DatagramSink& sink) {
    while (sent_count < kDatagramCount && sink.get_connections()->get_writable_bytes(path.connection_id) > 0)
      sink.send_datagram(path, make_datagram(sent_count++));
  };
  run_until([&] { return is_closed || datagrams.size() == kDatagramCount; });
  ASSERT_EQ(datagrams.size(), kDatagramCount);
  for (size_t index = 0; index < kDatagramCount; ++index) ASSERT_EQ(datagrams[index], make_datagram(index));
}

TEST_F(PlatformSocketTest, ReportsThatTheServerHasClosedAStream) {
  open_connection();
  first_poll_action = [&](DatagramSink& sink) { sink.send_datagram(path, as_byte_span("close")); };
  run_until([&] { return is_closed; });
  EXPECT_EQ(datagrams.size(), 1);
}

TEST_F(PlatformSocketTest, ClosedPortEndsAStreamButNotADatagramSocket) {
  first_poll_action = [&](DatagramSink& sink) { sink.send_datagram(path, as_byte_span("closed port")); };
  run_until([&] { return !datagrams.empty(); });
  const NetworkPath echo_path = path;
  path.remote.port = static_cast<uint16_t>(load_big_endian(datagrams.at(0).data(), 2));
  first_poll_action = [&](DatagramSink& sink) { sink.send_datagram(path, Bytes{1}); };
  run_until([] { return true; });
  open_connection();
  run_until([&] { return is_closed; });
  path = echo_path;
  exchange_datagrams({Bytes{2}});
}

}  // namespace
}  // namespace rankcast
