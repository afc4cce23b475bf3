// A small scenario whose ideal times can be computed by hand.
#pragma once

#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Two origins feed one core router at `origin_mbps` each, and it feeds one edge router. Each client arrives
/// at 1 s and fetches 100 Mbit over two links to the edge router, which each have a capacity of 10 Mbit/s.
inline Scenario make_test_scenario(std::string_view extra_text = "", double origin_mbps = 1000,
                                   size_t client_count = 1) {
  constexpr std::string_view kTemplate = R"(
    schema_version = 1
    name = "test"
    seed = 1
    node_groups = [{{name = "origin", role = "origin", count = 2}},
                   {{name = "core", role = "router", count = 1, cache_mib = 64}},
                   {{name = "edge", role = "router", count = 1, cache_mib = 64}}]
    links = [{{downstream = "core", upstream = "origin", link_class = "origin", degree = 2}},
             {{downstream = "edge", upstream = "core", link_class = "backbone", degree = 1}}]
    content = [{{name = "patch", size_bytes = 12_500_000, seed = 1}}]
    [run]
    timeout_s = 100
    [link_classes]
    origin = {{downlink_mbps = {0}, uplink_mbps = {0}, rtt_ms = 1}}
    backbone = {{downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 1}}
    access = {{downlink_mbps = 25, uplink_mbps = 1, rtt_ms = 1, cross_traffic_mbps = 5, loss_rate = 0.5}}
    [[client_groups]]
    name = "console"
    count = {1}
    content = "patch"
    arrival = {{process = "uniform", start_s = 1, end_s = 1}}
    interfaces = [{{link_class = "access", router_group = "edge"}},
                  {{link_class = "access", router_group = "edge"}}]
    {2})";
  const Result<Scenario> scenario =
      parse_scenario(fmt::format(kTemplate, origin_mbps, client_count, extra_text));
  if (!scenario) throw std::invalid_argument(scenario.error().message);
  return *scenario;
}

inline std::string make_fault(std::string_view action, std::string_view group, double at_s,
                              std::string_view extra_keys = "") {
  return fmt::format("[[faults]]\naction = '{}'\ngroup = '{}'\nat_s = {}\n{}\n", action, group, at_s,
                     extra_keys);
}

/// Returns a record in which every fetch succeeds at `end_s`.
inline RunRecord make_test_record(const Scenario& scenario, double end_s = 12) {
  RunRecord record{.end_s = end_s};
  for (size_t index = 0; index < scenario.hosts.size(); ++index) {
    if (scenario.hosts[index].role == HostRole::kClient) {
      record.clients.push_back({.client_index = index,
                                .outcome = Outcome::kSuccess,
                                .end_s = end_s,
                                .interfaces = std::vector<InterfaceRecord>(2)});
    } else {
      record.nodes.push_back({.node_index = index});
    }
  }
  return record;
}

}  // namespace rankcast::testbed
