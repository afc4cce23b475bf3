#include "testbed/network/network.hpp"

#include <gmock/gmock.h>

#include <deque>

namespace rankcast::testbed {
namespace {

/// Answers each datagram until the hop count in its first byte reaches zero.
struct EchoNode : Node {
  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    arrival_times.push_back(now - kNetworkStartTime);
    last_path = path;
    if (datagram[0] > 0) pending_sends.emplace_back(path, datagram[0] - 1);
  }

  TimePoint poll(TimePoint /*now*/, DatagramSink& sink) override {
    for (const auto& [path, hop_count] : pending_sends) {
      std::ranges::fill(sink.allocate_datagrams(path, 100, 1), hop_count);
    }
    pending_sends.clear();
    return kNoDeadline;
  }

  std::vector<std::pair<NetworkPath, uint8_t>> pending_sends;
  std::vector<Duration> arrival_times;
  NetworkPath last_path;
};

struct NetworkTest : testing::Test {
  NetworkTest() {
    network.start_node(server, server_node);
    network.start_node(client, client_node);
  }

  void send_request() {
    client_node.pending_sends.emplace_back(network.get_uplink_path(link), 1);
    network.run_for(1s);
  }

  Network network;
  HostId server = network.add_host();
  HostId client = network.add_host();
  LinkId link = network.add_link(client, server, {{.delay = 10ms}, {.delay = 5ms}, true}, 1);
  EchoNode server_node;
  EchoNode client_node;
};

TEST_F(NetworkTest, DeliversAReplyToTheSocketOfItsRequest) {
  send_request();
  EXPECT_THAT(server_node.arrival_times, testing::ElementsAre(5ms));
  EXPECT_THAT(client_node.arrival_times, testing::ElementsAre(15ms));
  EXPECT_EQ(server_node.last_path.remote, network.get_address(client, 1));
  EXPECT_EQ(client_node.last_path, network.get_uplink_path(link));
}

TEST(NetworkInputTest, ABatchKeepsTheArrivalTimesAndSavesPolls) {
  struct BatchingNode : EchoNode {
    TimePoint poll(TimePoint now, DatagramSink& sink) override {
      ++poll_count;
      return EchoNode::poll(now, sink);
    }
    [[nodiscard]] Duration get_max_input_delay() const override { return 4ms; }
    size_t poll_count = 0;
  };
  std::array<BatchingNode, 2> receivers;
  for (const bool batches_input : {false, true}) {
    EchoNode sender;
    Network network({.batches_input = batches_input});
    const HostId sender_host = network.add_host();
    const HostId receiver_host = network.add_host();
    // The link spaces the 200 packets by 1,024 us.
    const LinkId link = network.add_link(sender_host, receiver_host, make_symmetric_link(1, 400ms));
    sender.pending_sends.assign(200, {network.get_uplink_path(link), 0});
    network.start_node(sender_host, sender);
    network.start_node(receiver_host, receivers.at(batches_input ? 1 : 0));
    network.run_for(1s);
  }
  EXPECT_EQ(receivers[0].arrival_times.size(), 200);
  EXPECT_EQ(receivers[1].arrival_times, receivers[0].arrival_times);
  EXPECT_GT(receivers[0].poll_count, 200);
  EXPECT_THAT(receivers[1].poll_count, testing::AllOf(testing::Gt(50), testing::Lt(70)));
}

TEST_F(NetworkTest, APausedNodeReceivesBufferedPacketsWhenItResumes) {
  network.pause_node(server);
  send_request();
  network.resume_node(server);
  network.run_for(1s);
  EXPECT_THAT(server_node.arrival_times, testing::ElementsAre(1s));
}

TEST_F(NetworkTest, AStoppedNodeLosesPacketsAndTasks) {
  network.get_executor(server).submit_task(0, [] { FAIL(); }, {});
  network.stop_node(server);
  send_request();
  network.start_node(server, server_node);
  send_request();
  EXPECT_THAT(server_node.arrival_times, testing::ElementsAre(1005ms));
}

TEST_F(NetworkTest, APartitionAndAFilterDropPackets) {
  network.partition_host(server);
  send_request();
  network.reconnect_host(server);
  network.set_packet_filter([&](const SentPacket& packet) { return packet.destination == server; });
  send_request();
  EXPECT_THAT(server_node.arrival_times, testing::ElementsAre(1005ms));
  EXPECT_THAT(client_node.arrival_times, testing::IsEmpty());
}

TEST_F(NetworkTest, ANatDropsPacketsForAnOldOrExpiredMapping) {
  send_request();
  network.rebind_nat(link);
  server_node.pending_sends.emplace_back(server_node.last_path, 0);
  send_request();
  network.run_for(kNatTimeout);
  server_node.pending_sends.emplace_back(server_node.last_path, 0);
  network.run_for(1s);
  EXPECT_THAT(client_node.arrival_times, testing::ElementsAre(15ms, 1015ms));
}

TEST_F(NetworkTest, TasksOfOneQueueCompleteInOrder) {
  std::vector<int> order;
  for (int index = 0; index < 20; ++index) {
    network.get_executor(server).submit_task(
        3, [] {}, [&order, index](TimePoint) { order.push_back(index); });
  }
  ASSERT_TRUE(network.run_until([&] { return order.size() == 20; }, 1s));
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST_F(NetworkTest, TheLinksOfAHopShareItsQueueAndKeepTheirCodepoints) {
  EchoNode other_node;
  const HostId other = network.add_host();
  const LinkId other_link = network.add_link(other, server);
  network.start_node(other, other_node);
  // A packet has 128 IP bytes, so the first hop sends one in 4 ms.
  network.set_hop_plan({.hops = {{make_symmetric_link(0.256, 0ms)}, {{{.delay = 7ms}, {.delay = 7ms}}}},
                        .routes = {{0, 1}, {0, 1}}});
  other_node.pending_sends.emplace_back(
      network.get_uplink_path(other_link).copy_with_ecn(EcnCodepoint::kEct0), 1);
  send_request();
  EXPECT_THAT(server_node.arrival_times, testing::ElementsAre(11ms, 15ms));
  EXPECT_THAT(other_node.arrival_times, testing::ElementsAre(26ms));
  EXPECT_EQ(other_node.last_path.ecn, EcnCodepoint::kEct0);
  EXPECT_EQ(client_node.last_path.ecn, EcnCodepoint::kNotEct);
}

TEST_F(NetworkTest, ABlockedLinkDropsThePacketsThatAStalledHopReleases) {
  network.set_hop_plan({.hops = {{make_symmetric_link(1, 10ms)}}, .routes = {{0}}});
  network.set_hop_rate_factor(0, 0);
  send_request();
  network.block_link(link);
  network.set_hop_rate_factor(0, 1);
  network.run_for(1s);
  EXPECT_THAT(server_node.arrival_times, testing::IsEmpty());
  network.unblock_link(link);
  send_request();
  EXPECT_EQ(server_node.arrival_times.size(), 1);
}

TEST_F(NetworkTest, ASharedPublicAddressOutlastsARebinding) {
  network.share_public_address({{link}});
  send_request();
  const SocketAddress first_address = server_node.last_path.remote;
  network.rebind_nat(link);
  send_request();
  EXPECT_EQ(server_node.last_path.remote.ip, first_address.ip);
  EXPECT_NE(server_node.last_path.remote.port, first_address.port);
  EXPECT_EQ(client_node.arrival_times.size(), 2);
}

uint64_t compute_ring_trace_hash(const NetworkOptions& options) {
  constexpr uint32_t kHostCount = 100;
  Network network(options);
  std::deque<EchoNode> nodes(kHostCount);
  for (EchoNode& node : nodes) network.start_node(network.add_host(), node);
  LinkParameters parameters = make_symmetric_link(1, 10ms, 0.01);
  parameters.downlink.reorder_rate = 0.2;
  parameters.downlink.reorder_delay = 3ms;
  parameters.uplink.jitter = 2ms;
  HopPlan plan{.hops = {{make_symmetric_link(20, 0ms)}}};
  plan.routes.resize(kHostCount);
  for (uint32_t index = 0; index < kHostCount; ++index) {
    if (index % 4 > 0) {
      plan.routes[index] = {0, static_cast<uint32_t>(plan.hops.size())};
      plan.hops.push_back({parameters, index});
    }
    const LinkId link = network.add_link(HostId{index}, HostId{(index + 1) % kHostCount}, parameters);
    nodes[index].pending_sends.assign(5, {network.get_uplink_path(link), 50});
  }
  network.set_hop_plan(plan);
  network.run_for(1s);
  return network.get_trace_hash();
}

/// Each client sends to all servers, but starts with a link to only the first.
uint64_t compute_mesh_trace_hash(const NetworkOptions& options) {
  constexpr uint32_t kServerCount = 3;
  constexpr uint32_t kHostCount = 200;
  Network network(options);
  std::deque<EchoNode> nodes(kHostCount);
  for (EchoNode& node : nodes) network.start_node(network.add_host(), node);
  HopPlan plan;
  for (uint32_t index = 0; index < kHostCount; ++index) {
    const bool is_server = index < kServerCount;
    plan.hops.push_back({make_symmetric_link(is_server ? 1000 : 10, is_server ? 1ms : 10ms + (index * 100us)),
                         index, is_server});
    (is_server ? plan.upstream_parts : plan.downstream_parts).push_back({index});
    if (is_server) continue;
    plan.routes.push_back({0, index});
    network.add_link(HostId{index}, HostId{0});
    for (uint32_t server = 0; server < kServerCount; ++server)
      nodes[index].pending_sends.emplace_back(NetworkPath{.remote = network.get_address(HostId{server})}, 9);
  }
  network.set_hop_plan(plan);
  network.set_link_factory([&](HostId source, uint16_t /*socket_index*/, HostId destination) {
    const auto index = static_cast<uint32_t>(source);
    network.add_alternate_link(LinkId{index - kServerCount}, destination, {},
                               {static_cast<uint32_t>(destination), index}, 30ms);
  });
  network.run_for(1s);
  for (uint32_t index = kServerCount; index < kHostCount; ++index)
    EXPECT_EQ(nodes[index].arrival_times.size(), 5 * kServerCount);
  EXPECT_GT(nodes[1].arrival_times.front(), 35ms);
  return network.get_trace_hash();
}

TEST(NetworkTraceTest, LinksThatAreCreatedOnFirstUseDependOnNeitherWindowsNorThreads) {
  const uint64_t expected_hash = compute_mesh_trace_hash({});
  EXPECT_EQ(compute_mesh_trace_hash({.max_window = 1s}), expected_hash);
  EXPECT_EQ(compute_mesh_trace_hash({.max_window = 1s, .thread_count = 3}), expected_hash);
}

TEST(NetworkTraceTest, DependsOnTheSeedButNotOnWindowsOrThreads) {
  for (const Duration resolution : {Duration(1ns), Duration(1ms)}) {
    const uint64_t expected_hash = compute_ring_trace_hash({.timer_resolution = resolution});
    EXPECT_NE(compute_ring_trace_hash({.seed = 2, .timer_resolution = resolution}), expected_hash);
    EXPECT_EQ(compute_ring_trace_hash({.timer_resolution = resolution, .max_window = 1s}), expected_hash);
    EXPECT_EQ(compute_ring_trace_hash({.timer_resolution = resolution, .max_window = 1s, .thread_count = 3}),
              expected_hash);
  }
}

}  // namespace
}  // namespace rankcast::testbed
