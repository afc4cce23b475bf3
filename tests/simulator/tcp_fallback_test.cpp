// A client's choice between UDP and TCP.
#include <gtest/gtest.h>

#include <utility>

#include "testbed/simulator/simulation.hpp"
#include "tests/seeded_test.hpp"

namespace rankcast::testbed {
namespace {

constexpr double kLinkMbps = 20;

/// IP Mbit/s that pass the filter towards the clients.
struct TransportRates {
  double udp_mbps = 0;
  double tcp_mbps = 0;
};

using TransportRate = double TransportRates::*;

class TcpFallbackTest : public testing::Test {
 protected:
  /// `interfaces` is the content of a TOML array.
  void start_fetch(std::string_view interfaces = "{router_group = 'edge', link_class = 'open'}",
                   size_t client_count = 1) {
    scenario_ = parse_scenario(fmt::format(R"(schema_version = 1
seed = {}
node_groups = [{{name = "origin", role = "origin", count = 1}}, {{name = "edge", role = "router", count = 8}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "patch", size_bytes = 1_000_000_000}}]
client_groups = [{{name = "console", content = "patch", count = {}, interfaces = [{}]}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 4}}
open = {{downlink_mbps = 20, uplink_mbps = 5, rtt_ms = 20, loss_rate = 0.02}}
blocked = {{downlink_mbps = 20, uplink_mbps = 5, rtt_ms = 20, loss_rate = 0.02, udp = "blocked"}}
cell = {{downlink_mbps = 20, uplink_mbps = 20, rtt_ms = 2, queue = "codel"}}
policed = {{downlink_mbps = 200, uplink_mbps = 20, rtt_ms = 2, policer_mbps = 20, policer_burst_bytes = 60_000}}
)",
                                           get_test_seed(), client_count, interfaces))
                    .value();
    simulation_.emplace(scenario_, SimulationOptions{.payload_mode = PayloadMode::kOmitted});
    ASSERT_TRUE(simulation_->run_setup());
    simulation_->get_network().set_packet_filter(std::bind_front(&TcpFallbackTest::filter_packet, this));
  }

  TransportRates measure_rates(Duration duration) {
    megabits_ = {};
    simulation_->get_network().run_for(duration);
    return {megabits_.udp_mbps / to_seconds(duration), megabits_.tcp_mbps / to_seconds(duration)};
  }

  /// Returns the time until a whole second has over 17 Mbit/s of `transport`, or kTimeout.
  Duration wait_for_full_rate(TransportRate transport) {
    constexpr Duration kTimeout = 300s;  // A probe that misses a shaper is repeated after a minute.
    Duration duration{};
    while (duration < kTimeout && measure_rates(1s).*transport <= 17) duration += 1s;
    assert_for_every_seed(duration < kTimeout, "the fetch reaches its full rate");
    return duration;
  }

  /// Returns the rate of TCP. For every seed, both transports must together fill half of the link.
  double measure_tcp_beside_udp_mbps(Duration duration) {
    const TransportRates rates = measure_rates(duration);
    expect_rate(rates.udp_mbps + rates.tcp_mbps, 0, kLinkMbps);
    return rates.tcp_mbps;
  }

  void impair_udp(const DirectionParameters& parameters) { udp_filter_.set_parameters(parameters); }

  /// As a shaper does with the batches of segmentation offload.
  void release_whole_bursts() { releases_whole_bursts_ = true; }

 private:
  bool filter_packet(const SentPacket& packet) {
    if (scenario_.hosts[static_cast<size_t>(packet.destination)].role != HostRole::kClient) return true;
    const size_t size_bytes = get_ip_size(PayloadMode::kOmitted, packet.datagram);
    const bool is_tcp = is_tcp_segment(packet.datagram);
    const Transmission transmission =
        is_tcp ? Transmission{} : udp_filter_.transmit_packet(packet.time, size_bytes);
    if (transmission.drop != LinkDrop::kNone) return false;
    (is_tcp ? megabits_.tcp_mbps : megabits_.udp_mbps) += 8e-6 * static_cast<double>(size_bytes);
    if (transmission.arrival_time <= packet.time) return true;
    if (std::exchange(burst_send_time_, packet.time) != packet.time || !releases_whole_bursts_)
      release_time_ = transmission.arrival_time;
    Network& network = simulation_->get_network();
    network.schedule_action(release_time_, [&network, packet] {
      network.inject_datagram(packet.link, packet.direction, packet.datagram);
    });
    return false;
  }

  Scenario scenario_;
  std::optional<Simulation> simulation_;
  LinkModel udp_filter_{{}, 1};
  bool releases_whole_bursts_ = false;
  TimePoint burst_send_time_;
  TimePoint release_time_;
  TransportRates megabits_;
};

SEEDED_TEST_F(TcpFallbackTest, ReceivesDataWithinOneSecondWithoutUdp) {
  start_fetch("{router_group = 'edge', link_class = 'blocked', router_count = 8}");
  ASSERT_GT(measure_rates(1s).tcp_mbps, 1);
  expect_rate(measure_rates(10s).tcp_mbps, 18, kLinkMbps);
}

SEEDED_TEST_F(TcpFallbackTest, MixesBothTransports) {
  start_fetch(
      "{router_group = 'edge', link_class = 'blocked'}, {router_group = 'edge', link_class = 'open'}");
  measure_rates(2s);
  const TransportRates rates = measure_rates(4s);
  expect_rate(rates.udp_mbps, 18, kLinkMbps);
  expect_rate(rates.tcp_mbps, 18, kLinkMbps);
}

SEEDED_TEST_F(TcpFallbackTest, KeepsTheByteBudget) {
  start_fetch("{router_group = 'edge', link_class = 'blocked', budget_bytes = 5_000_000}");
  const double sent_bytes = measure_rates(10s).tcp_mbps * 10 / 8e-6;
  ASSERT_LT(sent_bytes, 5e6);
  EXPECT_GT(sent_bytes, 3.8e6);
}

SEEDED_TEST_F(TcpFallbackTest, StaysWithUdpOnAFullLink) {
  start_fetch();
  EXPECT_LT(measure_tcp_beside_udp_mbps(30s), 0.3);
}

SEEDED_TEST_F(TcpFallbackTest, StaysWithUdpOnASharedLink) {
  start_fetch(
      "{router_group = 'edge', zipf_exponent = 100, link_class = 'open', shared_link_class = 'cell', "
      "clients_per_shared_link = 8}",
      8);
  EXPECT_LT(measure_tcp_beside_udp_mbps(40s), 0.1);
}

SEEDED_TEST_F(TcpFallbackTest, StaysWithUdpBehindASharedPolicer) {
  start_fetch(
      "{router_group = 'edge', zipf_exponent = 100, link_class = 'open', shared_link_class = 'policed', "
      "clients_per_shared_link = 8}",
      8);
  EXPECT_LT(measure_tcp_beside_udp_mbps(40s), 0.3);
}

SEEDED_TEST_F(TcpFallbackTest, FallsBackFromAShaperThatPassesWholeBursts) {
  impair_udp(make_symmetric_link(1, 0ms).downlink);
  release_whole_bursts();
  start_fetch();
  EXPECT_LE(to_seconds(wait_for_full_rate(&TransportRates::tcp_mbps)), 15);
}

class ImpairedUdpTest : public TcpFallbackTest, public testing::WithParamInterface<int> {
 protected:
  static DirectionParameters get_impairment() {
    return std::array<DirectionParameters, 4>{
        {{.loss_rate = 1}, {.mtu_bytes = 1000}, {.mtu_bytes = 200}, {.policer_rate_bps = 2e6}}}
        .at(GetParam());
  }
};

SEEDED_TEST_P(ImpairedUdpTest, FallsBackAtTheStart) {
  impair_udp(get_impairment());
  start_fetch();
  measure_rates(7s);
  expect_rate(measure_rates(5s).tcp_mbps, 17, kLinkMbps);
}

SEEDED_TEST_P(ImpairedUdpTest, FallsBackDuringAFetchAndReturns) {
  start_fetch();
  EXPECT_EQ(measure_rates(2s).tcp_mbps, 0);
  measure_rates(1s);  // The first probe can start.
  impair_udp(get_impairment());
  measure_rates(4s);
  expect_rate(measure_rates(10s).tcp_mbps, 17, kLinkMbps);
  impair_udp({});
  measure_rates(10s);
  const TransportRates rates = measure_rates(3s);
  expect_rate(rates.udp_mbps + rates.tcp_mbps, 18, kLinkMbps);
  EXPECT_GT(rates.udp_mbps, 18);
  EXPECT_LT(rates.tcp_mbps, 0.5);  // One short probe.
}

INSTANTIATE_TEST_SUITE_P(Impairments, ImpairedUdpTest, testing::Range(0, 4));

/// The parameter is the rate of the shaper in Mbit/s.
class ShapedUdpTest : public TcpFallbackTest, public testing::WithParamInterface<int> {
 protected:
  void shape_udp() { impair_udp(make_symmetric_link(GetParam(), 0ms).downlink); }
};

SEEDED_TEST_P(ShapedUdpTest, FallsBackAtTheStartAndStays) {
  shape_udp();
  start_fetch();
  EXPECT_LE(to_seconds(wait_for_full_rate(&TransportRates::tcp_mbps)), 10);
  const TransportRates rates = measure_rates(60s);
  expect_rate(rates.tcp_mbps + rates.udp_mbps, 18.5, kLinkMbps);
}

SEEDED_TEST_P(ShapedUdpTest, FallsBackDuringAFetchAndReturns) {
  start_fetch();
  measure_rates(10s);
  shape_udp();
  EXPECT_LE(to_seconds(wait_for_full_rate(&TransportRates::tcp_mbps)), 10);
  measure_rates(20s);
  impair_udp({});
  EXPECT_LE(to_seconds(wait_for_full_rate(&TransportRates::udp_mbps)), 20);
  EXPECT_LT(measure_tcp_beside_udp_mbps(10s), 0.3);
}

INSTANTIATE_TEST_SUITE_P(Rates, ShapedUdpTest, testing::Values(1, 3, 7));

}  // namespace
}  // namespace rankcast::testbed
