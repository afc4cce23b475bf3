// Runs scenarios/router-outage.toml.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

// The consoles have private links, so their number changes only the precision of the result.
TEST(RouterOutage, ConsolesSendLessThanOneAndAHalfTimesTheirSteadyPacketRate) {
  spdlog::set_level(spdlog::level::err);
  std::string text;
  std::getline(std::ifstream(SCENARIO_DIRECTORY "/router-outage.toml"), text, '\0');
  constexpr std::string_view kConsoleCountLine = "count = 2000";
  const SimulatedRun run =
      simulate_text(text.replace(text.find(kConsoleCountLine), kConsoleCountLine.size(), "count = 32"),
                    {.payload_mode = PayloadMode::kOmitted});
  EXPECT_TRUE(run.has_passed()) << run.summary;
  EXPECT_LT(run.get_metric("uplink_burst_ratio"), 1.5);
}

}  // namespace
}  // namespace rankcast::testbed
