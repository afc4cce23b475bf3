// A fetch over TCP through one burst of lost downlink packets.
#include <gtest/gtest.h>

#include "testbed/simulator/simulation.hpp"
#include "testbed/tcp_model/segment.hpp"

namespace rankcast::testbed {
namespace {

class TcpLossBurstTest : public testing::Test {
 protected:
  void start_fetch() {
    ASSERT_TRUE(simulation_.run_setup());
    simulation_.get_network().set_packet_filter(std::bind_front(&TcpLossBurstTest::filter_packet, this));
  }

  void run_for(Duration duration) { simulation_.get_network().run_for(duration); }

  size_t remaining_loss_count_ = 0;
  size_t delivered_bytes_ = 0;
  size_t syn_count_ = 0;
  std::optional<uint64_t> budget_bytes_;

 private:
  bool filter_packet(const SentPacket& packet) {
    const auto is_client = [this](HostId host) {
      return scenario_.hosts[static_cast<size_t>(host)].role == HostRole::kClient;
    };
    const std::optional<Segment> segment = parse_segment(packet.datagram);
    if (is_client(packet.source) && segment && segment->kind == Segment::Kind::kHandshake &&
        segment->packet_number == 0)
      ++syn_count_;
    if (!is_client(packet.destination)) return true;
    if (remaining_loss_count_ > 0) {
      --remaining_loss_count_;
      return false;
    }
    delivered_bytes_ += get_ip_size(PayloadMode::kOmitted, packet.datagram);
    return true;
  }

  Scenario scenario_ = parse_scenario(R"(schema_version = 1
node_groups = [{name = "origin", role = "origin", count = 1}, {name = "edge", role = "router", count = 1}]
links = [{downstream = "edge", upstream = "origin", link_class = "backbone"}]
content = [{name = "patch", size_bytes = 100_000_000}]
client_groups = [{name = "console", content = "patch", count = 1, interfaces = [{router_group = "edge", link_class = "blocked"}]}]
[link_classes]
backbone = {downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 4}
blocked = {downlink_mbps = 5, uplink_mbps = 5, rtt_ms = 20, udp = "blocked"}
)")
                           .value();
  Simulation simulation_{
      scenario_, SimulationOptions{.payload_mode = PayloadMode::kOmitted,
                                   .configure_fetch = [this](size_t /*host_index*/, FetchOptions& options) {
                                     options.paths.at(0).budget_bytes = budget_bytes_;
                                   }}};
};

TEST_F(TcpLossBurstTest, ResumesAfterABurstOfHundredsOfPackets) {
  start_fetch();
  run_for(2s);
  remaining_loss_count_ = 390;
  delivered_bytes_ = 0;
  run_for(12s);
  EXPECT_GT(delivered_bytes_, 500'000);
}

TEST_F(TcpLossBurstTest, StartsAfterABurstOfHundredsOfPackets) {
  start_fetch();
  remaining_loss_count_ = 390;
  run_for(12s);
  EXPECT_GT(delivered_bytes_, 500'000);
}

TEST_F(TcpLossBurstTest, SendsNoProbesOnAWorkingPath) {
  start_fetch();
  run_for(15s);
  EXPECT_LE(syn_count_, 3);
}

TEST_F(TcpLossBurstTest, LimitsTheProbesOfAnOutage) {
  start_fetch();
  run_for(2s);
  remaining_loss_count_ = SIZE_MAX;
  run_for(15s);
  EXPECT_LT(std::exchange(syn_count_, 0), 460);
  run_for(7s);
  EXPECT_LE(syn_count_, 8);
}

TEST_F(TcpLossBurstTest, SendsNoProbesWithASmallBudget) {
  budget_bytes_ = 500'000;
  start_fetch();
  remaining_loss_count_ = SIZE_MAX;
  run_for(15s);
  EXPECT_LT(syn_count_, 60);
}

}  // namespace
}  // namespace rankcast::testbed
