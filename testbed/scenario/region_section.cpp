// Regions, and [[region_rtts]].
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

/// Bounds the time that the expansion of all [[region_rtts]] takes.
constexpr size_t kMaxRegionPairCount = 2'000'000;

}  // namespace

void assign_regions(ExpansionState& state) {
  Scenario& scenario = state.scenario;
  for (size_t host_index = 0; host_index < scenario.hosts.size(); ++host_index) {
    ScenarioHost& host = scenario.hosts[host_index];
    const HostGroup& group = scenario.groups[host.group_index];
    if (state.region_counts[host.group_index] > 0) {
      host.region_index = (host_index - group.first_host_index) * scenario.region_count / group.count;
    }
  }
}

std::vector<bool> read_regions(TableReader& table, std::string_view key, const Scenario& scenario) {
  if (!table.has_key(key)) return {};
  if (scenario.region_count == 0) table.throw_error(key, "requires a node group with region_count");
  std::vector<bool> regions(scenario.region_count);
  for (const size_t index : table.get_indices(key, regions.size())) regions[index] = true;
  return regions;
}

bool is_in_regions(const ScenarioHost& host, const std::vector<bool>& regions) {
  return !regions.empty() && host.region_index && regions[*host.region_index];
}

void expand_region_rtts(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"regions", "other_regions", "rtt_ms"});
  const size_t region_count = state.scenario.region_count;
  if (region_count == 0) table.throw_error("rtt_ms", "requires a node group with region_count");
  const std::vector<size_t> regions = table.get_indices("regions", region_count);
  const std::vector<size_t> other_regions = table.get_indices("other_regions", region_count);
  const Interval rtt_ms = table.get_interval("rtt_ms", kExtraRttLimitsMs);
  state.region_pair_count += regions.size() * other_regions.size();
  if (state.region_pair_count > kMaxRegionPairCount)
    table.throw_error("rtt_ms", fmt::format("exceeds the limit of {} pairs of regions", kMaxRegionPairCount));
  for (const size_t region : regions) {
    for (const size_t other_region : other_regions) {
      if (region == other_region) continue;
      state.scenario.region_rtts[std::minmax(region, other_region)] =
          from_seconds(rtt_ms.sample_log_uniform(state.random) / 1000);
    }
  }
}

}  // namespace rankcast::testbed
