// Runs scenarios/router-outage.toml.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kFirstSteadySecond = 5;

/// Stops before the first fetch ends. `uplink_burst_ratio` can include a second in which most fetches close
/// their sessions, and its maximum is then unrelated to the outages.
std::vector<double> count_packets_per_second(const RunRecord& record) {
  const double end_s = std::ranges::min_element(record.clients, {}, &ClientRecord::end_s)->end_s;
  std::vector<double> packet_counts;
  for (size_t second = kFirstSteadySecond; second < static_cast<size_t>(end_s); ++second) {
    double& packet_count = packet_counts.emplace_back();
    for (const ClientRecord& client : record.clients)
      packet_count += client.packets_per_second.at(second - client.first_packet_second);
  }
  return packet_counts;
}

// The consoles have private links, so their number changes only the precision of the result.
TEST(RouterOutage, ConsolesSendLessThanOneAndAHalfTimesTheirSteadyPacketRate) {
  spdlog::set_level(spdlog::level::err);
  std::string text;
  std::getline(std::ifstream(SCENARIO_DIRECTORY "/router-outage.toml"), text, '\0');
  constexpr std::string_view kConsoleCountLine = "count = 2000";
  const SimulatedRun run =
      simulate_text(text.replace(text.find(kConsoleCountLine), kConsoleCountLine.size(), "count = 32"),
                    {.payload_mode = PayloadMode::kOmitted});
  EXPECT_EQ(run.get_metric("unexpected_result_count"), 0);
  EXPECT_LE(run.get_metric("recovery_time_s", Statistic::kP99), 1);
  std::vector<double> packet_counts = count_packets_per_second(run.record);
  ASSERT_GE(packet_counts.size(), 20 - kFirstSteadySecond);  // The last outage is at 17 s.
  std::ranges::sort(packet_counts);
  EXPECT_LT(packet_counts.back(), 1.5 * packet_counts[(packet_counts.size() - 1) / 2]);
}

}  // namespace
}  // namespace rankcast::testbed
