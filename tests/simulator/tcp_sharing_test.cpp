// A console without UDP, beside six others that fill a shared link.
#include <gtest/gtest.h>

#include "testbed/simulator/simulated_run.hpp"

namespace rankcast::testbed {
namespace {

constexpr std::string_view kSharedLinkKeys =
    ", shared_link_class = 'shared', clients_per_shared_link = 7, shared_across_groups = true";

struct TcpSharingCase {
  std::string_view tcp_link_keys = kSharedLinkKeys;
  int tcp_start_s = 0;
  int tcp_megabytes = 0;
  int udp_start_s = 0;
  int udp_megabytes = 0;
  std::string_view service = "ordered";
};

/// Returns the median over seeds of the highest `fair_stretch` in `group_name`.
double measure_fair_stretch(const TcpSharingCase& sharing_case, std::string_view group_name) {
  std::vector<double> stretches;
  for (int seed = 1; seed <= 3; ++seed) {
    const SimulatedRun run =
        simulate_text(fmt::format(R"(schema_version = 1
seed = {0}
run = {{service = "{8}"}}
node_groups = [{{name = "origin", role = "origin", count = 1}}, {{name = "edge", role = "router", count = 1}}]
links = [{{downstream = "edge", upstream = "origin", link_class = "backbone"}}]
content = [{{name = "tcp", size_bytes = {1}_000_000}}, {{name = "udp", size_bytes = {2}_000_000}}]
criteria = [{{metric = "fair_stretch", groups = ["{3}"], max = 100}}]
[[client_groups]]
name = "tcp"
content = "tcp"
count = 1
arrival = {{start_s = {4}}}
interfaces = [{{router_group = "edge", link_class = "blocked"{5}}}]
[[client_groups]]
name = "udp"
content = "udp"
count = 6
arrival = {{start_s = {6}, end_s = {6}.9}}
interfaces = [{{router_group = "edge", link_class = "access"{7}}}]
[link_classes]
backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 10}}
shared = {{downlink_mbps = 105, uplink_mbps = 105, rtt_ms = 2, buffer_ms = 50}}
access = {{downlink_mbps = 70, uplink_mbps = 20, rtt_ms = 30, loss_rate = 0.05}}
blocked = {{downlink_mbps = 70, uplink_mbps = 20, rtt_ms = 30, loss_rate = 0.05, udp = "blocked"}}
)",
                                  seed, sharing_case.tcp_megabytes, sharing_case.udp_megabytes, group_name,
                                  sharing_case.tcp_start_s, sharing_case.tcp_link_keys,
                                  sharing_case.udp_start_s, kSharedLinkKeys, sharing_case.service),
                      {.payload_mode = PayloadMode::kOmitted, .batches_input = false});
    EXPECT_TRUE(run.has_passed()) << run.summary;
    stretches.push_back(run.evaluation.criteria[0].value.value_or(NAN));
  }
  std::ranges::sort(stretches);
  return stretches[stretches.size() / 2];
}

TEST(TcpSharingTest, AConsoleThatJoinsALossyLinkGetsOneShare) {
  const double stretch = measure_fair_stretch(
      {.tcp_start_s = 3, .tcp_megabytes = 50, .udp_megabytes = 70, .service = "equal"}, "tcp");
  EXPECT_NEAR(1 / stretch, 1, 0.2);
}

TEST(TcpSharingTest, AConsoleThatJoinsAnOrderedLinkDelaysNobody) {
  for (const std::string_view group_name : {"tcp", "udp"}) {
    EXPECT_LT(measure_fair_stretch({.tcp_start_s = 3, .tcp_megabytes = 50, .udp_megabytes = 70}, group_name),
              1.2);
  }
}

TEST(TcpSharingTest, AConsoleThatWasAloneYieldsToLaterOnes) {
  EXPECT_LT(measure_fair_stretch({.tcp_megabytes = 200, .udp_start_s = 5, .udp_megabytes = 40}, "udp"), 1.25);
}

TEST(TcpSharingTest, AConsoleOnAPrivateLinkKeepsItsRate) {
  EXPECT_LT(measure_fair_stretch(
                {.tcp_link_keys = "", .tcp_start_s = 3, .tcp_megabytes = 240, .udp_megabytes = 70}, "tcp"),
            1.2);
}

}  // namespace
}  // namespace rankcast::testbed
