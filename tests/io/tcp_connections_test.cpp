#include "io/tcp_connections.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include "io/system.hpp"

namespace rankcast {
namespace {

using testing::ElementsAre;

struct TcpHost {
  void poll(TimePoint now) {
    connections.handle_ready_sockets(now, [this](const NetworkPath& path, ByteSpan datagram) {
      last_path = path;
      datagrams.emplace_back(datagram.begin(), datagram.end());
    });
    connections.flush(now);
    for (const ConnectionEvent& event : connections.take_events())
      (event.kind == ConnectionEvent::Kind::kClosed ? closed_ids : writable_ids)
          .push_back(event.connection_id);
  }

  [[nodiscard]] double count_closures(const std::string& reason) const {
    MetricList list;
    connections.collect_metrics(list);
    const std::map<std::string, std::string> labels{{"reason", reason}};
    return std::ranges::find(list.metrics, labels, &Metric::labels)->value;
  }

  TcpConnections connections;
  NetworkPath last_path;
  std::vector<Bytes> datagrams;
  std::vector<ConnectionId> closed_ids;
  std::vector<ConnectionId> writable_ids;
};

class TcpConnectionsTest : public testing::Test {
 public:
  void start_server(TcpListenerLimits limits = {}) {
    limits.handshake_timeout = 1h;
    auto descriptors = open_tcp_listeners({IpAddress::from_ipv4(INADDR_LOOPBACK)}, 1).value();
    address = get_bound_address(descriptors[0].get());
    server.connections.start_listening(TcpListener(std::move(descriptors[0]), limits),
                                       make_server_tls_context());
  }

  /// Connects from 127.0.0.1 + `host_index`.
  NetworkPath open_connection(uint16_t host_index = 0) {
    client.connections.set_local_link(host_index,
                                      LocalLink{IpAddress::from_ipv4(INADDR_LOOPBACK + host_index)});
    NetworkPath path{.remote = address, .socket_index = host_index, .protocol = TransportProtocol::kTcp};
    path.connection_id = client.connections.open_connection(path, SegmentSize::kDefault);
    return path;
  }

  NetworkPath establish_connection(uint16_t host_index = 0) {
    const NetworkPath path = open_connection(host_index);
    client.connections.send_datagram(path, Bytes{1});
    run_until([&] { return !server.datagrams.empty(); });
    server.datagrams.clear();
    return path;
  }

  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = get_current_time() + 60s;
    while (!condition()) {
      ASSERT_LT(get_current_time(), deadline);
      if (is_client_running) client.poll(get_current_time());
      server.poll(get_current_time() + server_clock_offset);
      pollfd event{.fd = server.connections.get_descriptor(), .events = POLLIN};
      ::poll(&event, 1, 1);
    }
  }

  TcpHost server;
  TcpHost client;
  SocketAddress address;
  Duration server_clock_offset{};
  bool is_client_running = true;
};

TEST_F(TcpConnectionsTest, DeliversDatagramsOfEverySizeInOrder) {
  start_server();
  const NetworkPath path = establish_connection();
  std::vector<Bytes> expected;
  run_until([&] {
    while (expected.size() < kMaxDatagramBytes &&
           client.connections.get_writable_bytes(path.connection_id) > 0)
      client.connections.send_datagram(path, expected.emplace_back(expected.size() + 1, expected.size()));
    return server.datagrams.size() == kMaxDatagramBytes;
  });
  EXPECT_EQ(server.datagrams, expected);
  EXPECT_TRUE(server.last_path.is_tcp());

  client.connections.close_connection(path.connection_id);
  run_until([&] { return !server.closed_ids.empty(); });
  EXPECT_THAT(server.closed_ids, ElementsAre(server.last_path.connection_id));
}

TEST_F(TcpConnectionsTest, IsConnectedFromTheHandshakeUntilItCloses) {
  start_server();
  const ConnectionId connection_id = establish_connection().connection_id;
  EXPECT_TRUE(client.connections.is_connected(connection_id));
  client.connections.close_connection(connection_id);
  EXPECT_FALSE(client.connections.is_connected(connection_id));
}

TEST_F(TcpConnectionsTest, BlocksUntilTheNeighborReads) {
  start_server();
  establish_connection();
  is_client_running = false;
  size_t sent_count = 0;
  run_until([&] {
    const size_t initial_count = sent_count;
    for (; server.connections.get_writable_bytes(server.last_path.connection_id) > 0; ++sent_count)
      server.connections.send_datagram(server.last_path, Bytes(kMaxDatagramBytes));
    return sent_count == initial_count;
  });
  server.writable_ids.clear();
  is_client_running = true;
  run_until([&] { return client.datagrams.size() == sent_count; });
  EXPECT_THAT(server.writable_ids, ElementsAre(server.last_path.connection_id));
}

TEST_F(TcpConnectionsTest, ClosesAConnectionWhoseBacklogGrows) {
  start_server();
  establish_connection();
  is_client_running = false;
  run_until([&] {
    server.connections.allocate_datagrams(server.last_path, kMaxDatagramBytes, kMaxBurstDatagrams);
    return !server.closed_ids.empty();
  });
  EXPECT_EQ(server.count_closures("backlog_limit"), 1);
}

TEST_F(TcpConnectionsTest, EvictsFromTheAddressWithTheMostConnections) {
  start_server({.max_connection_count = 3});
  establish_connection(1);
  establish_connection(1);
  const NetworkPath newest_path = establish_connection(1);
  establish_connection(2);
  const NetworkPath refused_path = open_connection(1);
  run_until([&] { return client.closed_ids.size() == 2; });
  EXPECT_THAT(client.closed_ids, ElementsAre(newest_path.connection_id, refused_path.connection_id));
  EXPECT_EQ(server.count_closures("connection_limit"), 2);
}

TEST_F(TcpConnectionsTest, LimitsTheNumberAndDurationOfHandshakes) {
  start_server({.max_handshake_count = 2});
  for (int count = 0; count < 5; ++count) open_connection(1);
  run_until([&] { return client.closed_ids.size() == 3; });
  const NetworkPath path = establish_connection(2);
  server_clock_offset = 1h;
  run_until([&] { return client.closed_ids.size() == 5; });
  EXPECT_EQ(server.count_closures("handshake_timeout"), 1);
  EXPECT_EQ(std::ranges::count(client.closed_ids, path.connection_id), 0);
}

TEST_F(TcpConnectionsTest, AbandonedConnectionsDoNotCountAgainstTheAcceptRate) {
  start_server();
  for (int count = 0; count < 100; ++count) {
    const FileDescriptor socket = connect_tcp_socket({}, address, SegmentSize::kMinimum);
    pollfd event{.fd = socket.get(), .events = POLLOUT};
    ASSERT_EQ(::poll(&event, 1, 60'000), 1);
    const uint8_t tls_handshake_type = 22;
    ASSERT_EQ(::send(socket.get(), &tls_handshake_type, count % 2, MSG_NOSIGNAL), count % 2);
  }
  client.connections.send_datagram(open_connection(), Bytes{1});
  // The server's clock stands still, so the rate limit permits only one burst.
  const TimePoint start_time = get_current_time();
  while (server.datagrams.empty()) {
    ASSERT_LT(get_current_time(), start_time + 20s);
    client.poll(get_current_time());
    server.poll(start_time);
  }
}

TEST_F(TcpConnectionsTest, RejectsPlaintextAndOversizedDatagrams) {
  start_server();
  client.connections.send_datagram(open_connection(), Bytes(kMaxDatagramBytes + 1));
  const FileDescriptor socket = connect_tcp_socket({}, address, SegmentSize::kMinimum);
  const std::string_view request = "GET / HTTP/1.1\r\n\r\n";
  run_until([&] { return ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) > 0; });
  run_until([&] { return server.closed_ids.size() == 2; });
  EXPECT_EQ(server.count_closures("protocol_error"), 2);
  EXPECT_TRUE(server.datagrams.empty());
}

TEST_F(TcpConnectionsTest, DoesNotShareThePortOfOtherListeners) {
  const auto descriptors = open_tcp_listeners({IpAddress::from_ipv4(INADDR_LOOPBACK)}, 3).value();
  address = get_bound_address(descriptors[0].get());
  EXPECT_EQ(get_bound_address(descriptors[2].get()), address);
  EXPECT_THAT(open_tcp_listeners(address, 2).error().message, testing::HasSubstr("already in use"));
}

}  // namespace
}  // namespace rankcast
