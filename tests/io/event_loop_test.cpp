#include "io/event_loop.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <numeric>
#include <thread>

#include "io/system.hpp"
#include "runtime/address_resolution.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

using testing::HasSubstr;

struct Datagram {
  NetworkPath path;
  Bytes bytes;
};

struct RecordingNode final : Node {
  void handle_datagram(TimePoint /*now*/, const NetworkPath& path, ByteSpan datagram) override {
    received.push_back({path, Bytes(datagram.begin(), datagram.end())});
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    for (const Datagram& datagram : std::exchange(outgoing, {})) {
      std::ranges::copy(datagram.bytes,
                        sink.allocate_datagrams(datagram.path, datagram.bytes.size(), 1).begin());
    }
    has_send_queues = sink.get_send_queues() != nullptr;
    poll_times.push_back(now);
    if (poll_times.size() < busy_poll_count) return now;
    return poll_interval ? now + *poll_interval : kNoDeadline;
  }

  [[nodiscard]] Duration get_max_input_delay() const override { return max_input_delay; }

  Duration max_input_delay{};
  std::vector<Datagram> outgoing;
  std::vector<Datagram> received;
  std::optional<Duration> poll_interval;
  size_t busy_poll_count = 0;
  bool has_send_queues = false;
  std::vector<TimePoint> poll_times;
};

UdpSocketOptions make_options(std::string_view address) {
  return {.local_address = resolve_address(address).value()};
}

class EventLoopTest : public testing::Test {
 public:
  SocketAddress add_socket(UdpSocket socket) {
    const SocketAddress address = socket.get_local_address();
    loop.add_socket(std::move(socket));
    return address;
  }

  SocketAddress open_socket(const UdpSocketOptions& options = make_options("127.0.0.1:0")) {
    return add_socket(UdpSocket::open(options).value());
  }

  /// Datagram i is filled with the byte i.
  void queue_datagrams(const NetworkPath& path, size_t count) {
    for (size_t index = 0; index < count; ++index)
      node.outgoing.push_back({path, Bytes(kMaxDatagramBytes, index)});
  }

  void run_until_received(size_t count) {
    loop.run_node(node, [&] { return node.received.size() >= count; });
  }

  [[nodiscard]] double get_metric(std::string_view name, const decltype(Metric::labels)& labels = {}) const {
    MetricList list;
    loop.collect_metrics(list);
    std::erase_if(list.metrics,
                  [&](const Metric& metric) { return metric.name != name || metric.labels != labels; });
    return list.metrics.at(0).value;
  }

  EventLoop loop;
  RecordingNode node;
};

TEST_F(EventLoopTest, SplitsCoalescedDatagrams) {
  const NetworkPath path{.remote = open_socket()};
  queue_datagrams(path, 70);
  node.outgoing.push_back({path, Bytes(7, 0xAB)});
  const std::vector<Datagram> expected = node.outgoing;
  run_until_received(expected.size());
  EXPECT_TRUE(std::ranges::equal(node.received, expected, {}, &Datagram::bytes, &Datagram::bytes));
  EXPECT_EQ(get_metric("rankcast_udp_system_calls_total", {{"direction", "sent"}}), 1);
  EXPECT_EQ(get_metric("rankcast_udp_datagrams_total", {{"direction", "received"}}), 71);
}

TEST_F(EventLoopTest, PreservesTheEcnCodepointOfEachDatagram) {
  using enum EcnCodepoint;
  const auto get_codepoint = [](const Datagram& datagram) { return datagram.path.ecn; };
  for (const auto& [local, remote] :
       {std::pair{"0.0.0.0:0", "127.0.0.1:0"}, {"[::]:0", "127.0.0.1:0"}, {"[::]:0", "[::1]:0"}}) {
    if (!UdpSocket::open(make_options(local)) || !UdpSocket::open(make_options(remote)))
      GTEST_SKIP() << "no IPv6";
    const IpAddress ip = resolve_address(remote)->ip;
    const NetworkPath path{.remote = {ip, open_socket(make_options(local)).port},
                           .local = ip,
                           .socket_index = loop.add_socket(UdpSocket::open(make_options(local)).value())};
    for (const EcnCodepoint codepoint : {kEct0, kNotEct, kCe, kEct1})
      queue_datagrams(path.copy_with_ecn(codepoint), 3);
    const std::vector<Datagram> expected = node.outgoing;
    node.received.clear();
    run_until_received(expected.size());
    EXPECT_TRUE(std::ranges::equal(node.received, expected, {}, get_codepoint, get_codepoint))
        << local << " to " << remote;
  }
}

TEST_F(EventLoopTest, DefersFurtherInputUntilTheDeadline) {
  node.poll_interval = 20ms;
  node.max_input_delay = 100ms;
  const NetworkPath path{.remote = open_socket()};
  TimePoint last_poll_time = kNoDeadline;
  size_t deferral_count = 0;
  // Each poll sends a datagram, which would wake the loop at once.
  loop.run_node(node, [&] {
    queue_datagrams(path, 1);
    const TimePoint poll_time = node.poll_times.back();
    if (poll_time - 20ms >= std::exchange(last_poll_time, poll_time)) ++deferral_count;
    return node.received.size() >= 20;
  });
  EXPECT_GE(deferral_count, 10);
}

TEST_F(EventLoopTest, DoesNotDeferInputWhileASocketHasABacklog) {
  constexpr size_t kMessageCount = 150;
  const NetworkPath path{.remote = open_socket()};
  // Increasing sizes keep the datagrams in separate messages.
  for (size_t size_bytes = 1; size_bytes <= kMessageCount; ++size_bytes)
    node.outgoing.push_back({path, Bytes(size_bytes)});
  node.poll_interval = 1h;
  loop.run_node(node, [&] {
    if (node.received.size() == kMessageCount) return true;
    if (!node.received.empty()) node.max_input_delay = 1h;
    return false;
  });
  EXPECT_EQ(node.max_input_delay, 1h);
}

TEST_F(EventLoopTest, FallsBackWhenTheKernelRefusesSegmentation) {
  UdpSocket socket = UdpSocket::open(make_options("127.0.0.1:0")).value();
  const int omits_checksum = 1;  // Segmentation needs checksums, so the kernel returns EINVAL.
  ASSERT_EQ(::setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &omits_checksum, sizeof(int)), 0);
  queue_datagrams({.remote = add_socket(std::move(socket))}, 10);
  run_until_received(10);
  EXPECT_EQ(get_metric("rankcast_udp_segmentation_fallbacks_total"), 1);
}

TEST_F(EventLoopTest, SteersEachDatagramToTheSocketThatItsByteSelects) {
  constexpr size_t kSocketCount = 3;
  std::vector<UdpSocket> sockets =
      UdpSocket::open_group(make_options("127.0.0.1:0"), kSocketCount, 1).value();
  NetworkPath path{.socket_index = kSocketCount};
  for (UdpSocket& socket : sockets) path.remote = add_socket(std::move(socket));
  open_socket();
  // Increasing sizes keep the datagrams in separate messages.
  for (uint8_t value = 0; value < 30; ++value) node.outgoing.push_back({path, Bytes(2 + value, value)});
  run_until_received(30);
  for (const Datagram& datagram : node.received)
    EXPECT_EQ(datagram.path.socket_index, datagram.bytes[1] % kSocketCount);
}

TEST(UdpSocketTest, SecondGroupCannotShareThePort) {
  const std::vector<UdpSocket> sockets = UdpSocket::open_group(make_options("127.0.0.1:0"), 2, 1).value();
  const auto second_group = UdpSocket::open_group({.local_address = sockets[0].get_local_address()}, 2, 1);
  ASSERT_FALSE(second_group);
  EXPECT_THAT(second_group.error().message, HasSubstr("Address already in use"));
}

TEST(UdpSocketTest, NamesAnUnknownInterface) {
  const Result<UdpSocket> socket = UdpSocket::open({.interface_name = "missing0"});
  ASSERT_FALSE(socket);
  EXPECT_EQ(socket.error().message, "cannot use network interface missing0: No such device");
}

TEST_F(EventLoopTest, SmallReceiveBufferGivesAWarningAndCountsDroppedDatagrams) {
  constexpr size_t kDatagramCount = 212;  // Four full segmentation-offload messages.
  UdpSocketOptions options = make_options("127.0.0.1:0");
  options.buffer_bytes = 4096;
  UdpSocket socket = UdpSocket::open(options).value();
  EXPECT_EQ(socket.check_buffer_size(4096), std::nullopt);
  EXPECT_THAT(socket.check_buffer_size(8192).value(), HasSubstr("sysctl -w net.core.rmem_max=8192"));
  open_socket();
  queue_datagrams({.remote = add_socket(std::move(socket))}, kDatagramCount);
  run_until_received(1);
  EXPECT_EQ(get_metric("rankcast_drops_total", {{"reason", "receive_buffer_full"}}),
            kDatagramCount - node.received.size());
}

TEST_F(EventLoopTest, RemovedSocketSendsItsLastDatagramsAndDropsLaterOnes) {
  const NetworkPath path{.remote = open_socket(), .socket_index = 1};
  open_socket();
  queue_datagrams(path, 2);
  loop.remove_socket(1);
  run_until_received(2);
  queue_datagrams(path, 3);
  run_until_received(2);
  EXPECT_EQ(get_metric("rankcast_drops_total", {{"reason", "send_error"}}), 3);
}

TEST_F(EventLoopTest, SendThreadsEndOnlyWithTheirOwnSocket) {
  open_socket();
  loop.set_send_threads(1);
  const LocalLink link{IpAddress::from_ipv4(0x7F000001)};
  const uint16_t alternate_index = loop.open_socket(link, std::nullopt).value();
  ASSERT_TRUE(loop.open_socket(link, alternate_index));
  run_until_received(0);
  EXPECT_TRUE(node.has_send_queues);

  ASSERT_TRUE(loop.open_socket(link, 0));
  run_until_received(0);
  EXPECT_FALSE(node.has_send_queues);
}

TEST_F(EventLoopTest, NeverPollsBeforeTheDeadline) {
  constexpr size_t kPollCount = 50;
  node.poll_interval = 200us;
  loop.run_node(node, [&] { return node.poll_times.size() == kPollCount; });
  for (size_t index = 1; index < kPollCount; ++index)
    EXPECT_GE(node.poll_times[index] - node.poll_times[index - 1], 200us);
}

TEST_F(EventLoopTest, BusyNodeDoesNotStarvePeriodicTasks) {
  node.poll_interval = -1s;
  int call_count = 0;
  loop.add_periodic_task(1ms, [&](TimePoint /*now*/) {
    if (++call_count == 3) node.poll_interval.reset();
  });
  loop.run_node(node, [&] { return call_count >= 3; });
  EXPECT_EQ(call_count, 3);
}

TEST_F(EventLoopTest, FinishesDueWorkAfterStop) {
  node.busy_poll_count = 1000;
  loop.request_stop();
  loop.run_node(node);
  EXPECT_EQ(node.poll_times.size(), node.busy_poll_count);
}

TEST_F(EventLoopTest, LosesNoWakeupAndStopsAfterEarlierTasks) {
  int task_count = 0;
  const std::jthread thread([&] {
    for (int round = 0; round < 2000; ++round) {
      auto promise = std::make_shared<std::promise<void>>();
      const std::future<void> future = promise->get_future();
      loop.post_task([promise](TimePoint /*now*/) { promise->set_value(); });
      future.wait();
      loop.post_task([&](TimePoint /*now*/) { ++task_count; });
    }
    loop.request_stop();
  });
  loop.run_node(node);
  EXPECT_EQ(task_count, 2000);
}

TEST_F(EventLoopTest, ExecutorKeepsQueueOrderAndBlockedQueueDelaysNoOther) {
  std::promise<void> release;
  std::vector<int> completed;
  ThreadPoolExecutor executor(loop, 2);
  executor.submit_task(
      0, [future = release.get_future().share()] { future.wait(); },
      [&](TimePoint /*now*/) { completed.push_back(100); });
  for (int number = 0; number < 100; ++number) {
    executor.submit_task(1, [] {}, [&, number](TimePoint /*now*/) { completed.push_back(number); });
  }
  executor.submit_task(1, [] {}, [&](TimePoint /*now*/) { release.set_value(); });
  loop.run_node(node, [&] { return completed.size() == 101; });
  std::vector<int> expected(101);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(completed, expected);
}

TEST_F(EventLoopTest, StoppedExecutorDiscardsCompletions) {
  ThreadPoolExecutor executor(loop, 1);
  std::promise<void> started;
  const std::future<void> future = started.get_future();
  bool is_completed = false;
  executor.submit_task(0, [&] { started.set_value(); }, [&](TimePoint /*now*/) { is_completed = true; });
  future.wait();
  executor.stop_threads();
  loop.request_stop();
  loop.run_node(node);
  EXPECT_FALSE(is_completed);
}

struct Addressing {
  const char* server_address;
  const char* dialed_host;
  const char* client_address;
};

void PrintTo(const Addressing& addressing, std::ostream* stream) {
  *stream << addressing.server_address << "/" << addressing.dialed_host << "/" << addressing.client_address;
}

class ReplySourceTest : public EventLoopTest, public testing::WithParamInterface<Addressing> {};

TEST_P(ReplySourceTest, RepliesLeaveFromTheDialedAddress) {
  SocketAddress dialed_address{.ip = parse_ip_address(GetParam().dialed_host).value()};
  if (!UdpSocket::open({.local_address = dialed_address}))
    GTEST_SKIP() << "the host lacks the dialed address";
  UdpSocketOptions server_options = make_options(GetParam().server_address);
  server_options.interface_name = "lo";
  open_socket(make_options(GetParam().client_address));
  dialed_address.port = open_socket(server_options).port;
  queue_datagrams({.remote = dialed_address}, 1);
  run_until_received(1);
  queue_datagrams(std::exchange(node.received, {})[0].path, 5);
  run_until_received(5);
  for (const Datagram& reply : node.received)
    EXPECT_EQ(reply.path.remote.to_string(), dialed_address.to_string());
}

INSTANTIATE_TEST_SUITE_P(Families, ReplySourceTest,
                         testing::Values(Addressing{"0.0.0.0:0", "127.0.0.9", "127.0.0.1:0"},
                                         Addressing{"[::]:0", "127.0.0.9", "127.0.0.1:0"},
                                         Addressing{"[::]:0", "127.0.0.9", "[::]:0"},
                                         Addressing{"[::]:0", "::1", "[::]:0"}));

}  // namespace
}  // namespace rankcast
