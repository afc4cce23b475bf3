// Scenarios with round rates, whose fluid schedules can be computed by hand.
#pragma once

#include <gmock/gmock.h>

#include "testbed/report/fair_time.hpp"
#include "tests/report/test_scenario.hpp"

namespace rankcast::testbed {

/// Each object has 100 Mbit. A class's name ends in its rate in Mbit/s, and a `lossy` one loses half.
struct FluidScenario {
  std::string edge_keys = "count = 1, egress_link_class = 'rate100'";
  std::string backbone_class = "rate1000";
  std::string origin_keys = "count = 1";
  std::string backbone_keys = "degree = 1";
  std::string tables;

  /// Each element of `interfaces` has the keys of one, except `router_group`.
  FluidScenario& add_clients(size_t count, const std::vector<std::string>& interfaces,
                             std::string_view keys = "") {
    tables += fmt::format("[[client_groups]]\nname = 'group{}'\ncount = {}\ncontent = 'patch'\n{}\n",
                          tables.size(), count, keys);
    for (const std::string& interface : interfaces)
      tables += fmt::format("[[client_groups.interfaces]]\nrouter_group = 'edge'\n{}\n", interface);
    return *this;
  }

  [[nodiscard]] Scenario expand_text(uint64_t seed = 1) const {
    const Result<Scenario> scenario =
        parse_scenario(fmt::format(R"(
schema_version = 1
node_groups = [{{name = 'origin', role = 'origin', {}}}, {{name = 'edge', role = 'router', {}}}]
links = [{{downstream = 'edge', upstream = 'origin', link_class = '{}', {}}}]
content = [{{name = 'patch', size_bytes = 12_500_000}}]
[link_classes]
rate10 = {{downlink_mbps = 10, uplink_mbps = 1, rtt_ms = 1}}
rate100 = {{downlink_mbps = 100, uplink_mbps = 1, rtt_ms = 1}}
rate1000 = {{downlink_mbps = 1000, uplink_mbps = 1, rtt_ms = 1}}
lossy1000 = {{downlink_mbps = 1000, uplink_mbps = 1, rtt_ms = 1, loss_rate = 0.5}}
tcp100 = {{downlink_mbps = 100, uplink_mbps = 1, rtt_ms = 1, tcp_flow_count = 3}}
brief100 = {{downlink_mbps = 100, uplink_mbps = 1, rtt_ms = 1, tcp_flow_count = 3, tcp_on_s = 1}}
random = {{downlink_mbps = [5, 100], uplink_mbps = 1, rtt_ms = 1, loss_rate = [0.01, 0.3]}}
{})",
                                   origin_keys, edge_keys, backbone_class, backbone_keys, tables),
                       "scenario", seed);
    if (!scenario) throw std::invalid_argument(scenario.error().message);
    return *scenario;
  }

  [[nodiscard]] std::vector<double> compute_fair_times() const {
    const Scenario scenario = expand_text();
    return compute_fair_schedule(scenario, make_test_record(scenario)).fair_times_s;
  }
};

inline constexpr const char* kFastInterface = "link_class = 'rate1000'";
inline constexpr const char* kSlowInterface = "link_class = 'rate10'";
inline constexpr const char* kFirstRouter = "link_class = 'rate1000'\nzipf_exponent = 100";
inline constexpr const char* kFirstTwoRouters =
    "link_class = 'rate1000'\nzipf_exponent = 100\nrouter_count = 2";

inline auto match_times(const std::vector<double>& expected_times_s) {
  return testing::Pointwise(testing::DoubleNear(1e-5), expected_times_s);
}

inline FluidScenario make_random_clients(size_t count, std::string_view keys = "") {
  FluidScenario text{.edge_keys = "count = 5, egress_link_class = 'random'"};
  for (const int router_count : {1, 2, 3}) {
    text.add_clients(count,
                     {fmt::format("link_class = 'random'\nshared_link_class = 'random'\nzipf_exponent = 1\n"
                                  "clients_per_shared_link = 3\nrouter_count = {}",
                                  router_count)},
                     keys);
  }
  return text;
}

}  // namespace rankcast::testbed
