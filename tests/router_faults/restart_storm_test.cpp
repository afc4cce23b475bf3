// Runs scenarios/restart-storm.toml with and without stateless resets.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "testbed/simulator/simulated_run.hpp"
#include "testbed/simulator/simulation.hpp"
#include "testbed/tcp_model/segment.hpp"
#include "wire/packet_header.hpp"

namespace rankcast::testbed {
namespace {

/// Dividing the content size and all rates keeps the timing and saves CPU time.
constexpr int kScaleDivisor = 8;

/// Returns the 99th percentile of recovery_time_s.
double measure_recovery_time_s(PacketFilter filter) {
  spdlog::set_level(spdlog::level::err);
  SimulatedRun run;
  run.scenario = load_scenario(SCENARIO_DIRECTORY "/restart-storm.toml").value();
  run.scenario.objects.at(0).size_bytes /= kScaleDivisor;
  for (ScenarioLink& link : run.scenario.links) link.parameters.downlink.rate_bps /= kScaleDivisor;
  Simulation simulation(run.scenario, {.payload_mode = PayloadMode::kOmitted, .timer_resolution = 1ms});
  EXPECT_TRUE(simulation.run_setup());
  simulation.get_network().set_packet_filter(std::move(filter));
  run.evaluation = evaluate_run(run.scenario, simulation.run_to_end());
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0);
  EXPECT_GE(run.evaluation.get_sorted_samples("recovery_time_s").size(), 100U);
  for (const char* name : {"recovery_time_s", "stretch"}) {
    fmt::print("{}: p50 {:.2f}, p99 {:.2f}\n", name, run.get_metric(name, Statistic::kP50),
               run.get_metric(name, Statistic::kP99));
  }
  return run.get_metric("recovery_time_s", Statistic::kP99);
}

TEST(RestartStorm, ClientsRecoverWithinOneSecond) { EXPECT_LE(measure_recovery_time_s(nullptr), 1); }

// The baseline: neighbors of a restarted router keep their stale sessions until these expire. The filter also
// drops TCP, because a fallback connection starts a new session without a reset.
TEST(RestartStorm, StaleSessionsDelayRecoveryWithoutStatelessResets) {
  const auto is_neither_reset_nor_tcp = [](const SentPacket& packet) {
    return PacketType{packet.datagram.at(0)} != PacketType::kReset && !is_tcp_segment(packet.datagram);
  };
  EXPECT_GT(measure_recovery_time_s(is_neither_reset_nor_tcp), 5);
}

}  // namespace
}  // namespace rankcast::testbed
