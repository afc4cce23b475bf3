// The announcements of a network of three tiers under faults, in virtual time.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "discovery/discovery_agent.hpp"
#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

/// Runs only faces, routing and discovery.
class AnnouncingNode final : public Node {
 public:
  AnnouncingNode(FaceTableOptions options, const DiscoveryOptions& discovery)
      : routing_node(std::move(options), RoutingNetwork::make_trust_store()),
        router_{discovery, {1, std::nullopt, [] { return PortStatus{}; }}},
        agent_(routing_node.faces, &router_,
               [this](FaceId face_id) { return routing_node.agent.is_upstream_face(face_id); }) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    if (!agent_.handle_challenge(datagram)) routing_node.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    return std::min({agent_.poll(now, sink), routing_node.poll(now, sink)});
  }
  [[nodiscard]] size_t count_announced_routers() const {
    return agent_.get_status()["announced_router_count"];
  }

  RoutingNode routing_node;

 private:
  RouterDiscovery router_;
  DiscoveryAgent agent_;
};

enum class PeerDirection : uint8_t { kChildNamesParent, kParentNamesChild, kBoth };

/// One origin, two core routers, and sites of one regional router with four announced edge routers.
/// All routers are self-enrolled, so they have one certificate.
class AnnouncementTest : public testing::TestWithParam<PeerDirection> {
 protected:
  static constexpr size_t kSiteCount = 3;
  static constexpr size_t kEdgesPerSite = 4;
  static constexpr size_t kEdgeCount = kSiteCount * kEdgesPerSite;

  void SetUp() override {
    origin_link_ = connect_hosts(cores_[0], origin_);
    connect_hosts(cores_[1], origin_);
    for (size_t site_index = 0; site_index < kSiteCount; ++site_index) {
      regionals_.push_back(network_.add_host());
      for (const HostId core : cores_) connect_hosts(regionals_.back(), core);
      for (size_t index = 0; index < kEdgesPerSite; ++index) {
        edges_.push_back(network_.add_host());
        edge_links_.push_back(connect_hosts(edges_.back(), regionals_.back()));
      }
    }
    announced_hosts_ = edges_;
    for (const auto& [host, peers] : peers_) restart_host(host);
    network_.run_for(70s);
    ASSERT_EQ(count_announced_routers(), kEdgeCount);
  }

  LinkId connect_hosts(HostId child, HostId parent) {
    std::vector<SocketAddress>& child_peers = peers_[child];
    std::vector<SocketAddress>& parent_peers = peers_[parent];
    if (GetParam() != PeerDirection::kParentNamesChild) child_peers.push_back(network_.get_address(parent));
    if (GetParam() != PeerDirection::kChildNamesParent) parent_peers.push_back(network_.get_address(child));
    return network_.add_link(child, parent, make_symmetric_link(1000, 20ms));
  }

  void restart_host(HostId host) {
    network_.stop_node(host);
    const bool has_address = std::ranges::count(announced_hosts_, host) > 0;
    nodes_[host] = std::make_unique<AnnouncingNode>(
        network_.make_face_options(host == origin_ ? Role::kOrigin : Role::kRouter),
        DiscoveryOptions{has_address ? std::optional(network_.get_address(host)) : std::nullopt});
    RoutingAgent& routing = nodes_[host]->routing_node.agent;
    routing.set_peers(peers_[host]);
    if (host == origin_) routing.start_origin({.origin_count = 1, .label = "origin"});
    network_.start_node(host, *nodes_[host]);
  }

  void stop_first_site() {
    network_.stop_node(regionals_[0]);
    for (size_t index = 0; index < kEdgesPerSite; ++index) network_.stop_node(edges_[index]);
  }

  /// Returns the count of an edge router that no test stops.
  size_t count_announced_routers() { return nodes_[edges_.back()]->count_announced_routers(); }

  /// Returns the bytes that a core router exchanges with the origin in packets of an announcement's size.
  size_t measure_flood_bytes(const std::function<void()>& run_faults) {
    size_t size_bytes = 0;
    network_.set_arrival_observer([&](TimePoint, LinkId link, Direction, size_t ip_size_bytes) {
      if (link == origin_link_ && ip_size_bytes > 500) size_bytes += ip_size_bytes;
    });
    run_faults();
    network_.set_arrival_observer({});
    return size_bytes;
  }

  void pause_hosts_repeatedly(std::span<const HostId> hosts, Duration pause, Duration gap, int count) {
    for (int index = 0; index < count; ++index) {
      for (const HostId host : hosts) network_.pause_node(host);
      network_.run_for(pause);
      for (const HostId host : hosts) network_.resume_node(host);
      network_.run_for(gap);
    }
  }

  RoutingNetwork network_;
  HostId origin_ = network_.add_host();
  std::array<HostId, 2> cores_{network_.add_host(), network_.add_host()};
  std::vector<HostId> regionals_;
  std::vector<HostId> edges_;
  std::vector<HostId> announced_hosts_;
  std::vector<LinkId> edge_links_;
  LinkId origin_link_{};
  std::map<HostId, std::vector<SocketAddress>> peers_;
  std::map<HostId, std::unique_ptr<AnnouncingNode>> nodes_;
};

TEST_P(AnnouncementTest, ShortStallsOfAnyTierSendNoAnnouncement) {
  EXPECT_EQ(measure_flood_bytes([&] {
              pause_hosts_repeatedly(edges_, 1500ms, 500ms, 5);
              pause_hosts_repeatedly(regionals_, 1500ms, 500ms, 5);
              pause_hosts_repeatedly(cores_, 1500ms, 500ms, 5);
            }),
            0);
  EXPECT_EQ(count_announced_routers(), kEdgeCount);
}

TEST_P(AnnouncementTest, RouterWithLongStallsAnnouncesItselfTwicePerMinute) {
  pause_hosts_repeatedly({edges_.data(), 1}, 4s, 1s, 12);
  int announcement_count = 0;
  for (int index = 0; index < 12; ++index) {
    pause_hosts_repeatedly({edges_.data(), 1}, 4s, 0s, 1);
    ASSERT_EQ(count_announced_routers(), kEdgeCount - 1);
    network_.run_for(1s);
    if (count_announced_routers() == kEdgeCount) ++announcement_count;
  }
  EXPECT_LE(announcement_count, 2);
  network_.run_for(31s);
  EXPECT_EQ(count_announced_routers(), kEdgeCount);
}

TEST_P(AnnouncementTest, RoutersReturnPromptlyAfterEachOfSeveralRestartsOfTheirParent) {
  for (int index = 0; index < 6; ++index) {
    restart_host(regionals_[0]);
    network_.run_for(5s);
    EXPECT_EQ(count_announced_routers(), kEdgeCount) << index;
  }
}

TEST_P(AnnouncementTest, OutageOfOneRouterLeavesItsSiblingsAnnounced) {
  for (const Duration outage : {5s, 20s}) {
    network_.block_link(edge_links_[0]);
    network_.run_for(outage);
    EXPECT_EQ(count_announced_routers(), kEdgeCount - 1);
    network_.unblock_link(edge_links_[0]);
    EXPECT_FALSE(network_.run_until([&] { return count_announced_routers() < kEdgeCount - 1; }, 15s));
    EXPECT_EQ(count_announced_routers(), kEdgeCount);
  }
}

TEST_P(AnnouncementTest, RouterThatLeavesItsParentWithdrawsNoSibling) {
  peers_[edges_[0]].clear();
  std::erase(peers_[regionals_[0]], network_.get_address(edges_[0]));
  connect_hosts(edges_[0], regionals_[1]);
  for (const HostId host : {edges_[0], regionals_[0], regionals_[1]}) {
    nodes_[host]->routing_node.agent.set_peers(peers_[host]);
    network_.wake_node(host);
  }
  network_.run_for(2s);
  EXPECT_FALSE(network_.run_until([&] { return count_announced_routers() < kEdgeCount; }, 15s));
}

TEST_P(AnnouncementTest, LostSiteIsWithdrawnAfterRestartsOfTheCore) {
  for (const HostId core : cores_) {
    restart_host(core);
    network_.run_for(15s);
  }
  stop_first_site();
  network_.run_for(5s);
  EXPECT_EQ(count_announced_routers(), kEdgeCount - kEdgesPerSite);
}

TEST_P(AnnouncementTest, LostRouterIsWithdrawnAlthoughItsChildHasValidatedIt) {
  announced_hosts_.push_back(regionals_[0]);
  for (const HostId core : cores_) network_.pause_node(core);
  restart_host(regionals_[0]);
  network_.run_for(2s);
  for (const HostId core : cores_) network_.resume_node(core);
  network_.run_for(15s);
  ASSERT_EQ(count_announced_routers(), kEdgeCount + 1);
  stop_first_site();
  network_.run_for(5s);
  EXPECT_EQ(count_announced_routers(), kEdgeCount - kEdgesPerSite);
}

TEST_P(AnnouncementTest, RestartOfAllRoutersButOneLeavesOneAnnouncementEach) {
  for (const auto& [host, peers] : peers_) {
    if (host != origin_ && host != edges_.back()) restart_host(host);
  }
  network_.run_for(30s);
  EXPECT_EQ(count_announced_routers(), kEdgeCount);
}

TEST_P(AnnouncementTest, RouterThatReturnsFromAnOutageRevivesNoLostSite) {
  const size_t edge_index = kEdgeCount - 1;
  network_.block_link(edge_links_[edge_index]);
  network_.run_for(15s);
  stop_first_site();
  network_.run_for(400s);
  restart_host(regionals_.back());
  network_.run_for(15s);
  network_.unblock_link(edge_links_[edge_index]);
  network_.run_for(40s);
  EXPECT_EQ(count_announced_routers(), kEdgeCount - kEdgesPerSite);
  EXPECT_EQ(nodes_[origin_]->count_announced_routers(), kEdgeCount - kEdgesPerSite);
}

INSTANTIATE_TEST_SUITE_P(Peers, AnnouncementTest,
                         testing::Values(PeerDirection::kChildNamesParent, PeerDirection::kParentNamesChild,
                                         PeerDirection::kBoth));

}  // namespace
}  // namespace rankcast::testbed
