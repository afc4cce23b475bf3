// [[node_groups]] and [[links]].
#include "testbed/scenario/topology_sections.hpp"

#include <bit>

namespace rankcast::testbed {
namespace {

bool has_upstream_link(const Scenario& scenario, size_t host_index, size_t upstream_host_index) {
  return std::ranges::any_of(scenario.hosts[host_index].link_indices, [&](size_t link_index) {
    return scenario.links[link_index].upstream_host_index == upstream_host_index;
  });
}

uint8_t read_zone_bit_count(TableReader& table, size_t region_count) {
  if (!table.get_flag("zone")) return 0;
  if (region_count < 2 || region_count > kMaxZoneRegionCount)
    table.throw_error("zone", fmt::format("requires a region_count from 2 to {}", kMaxZoneRegionCount));
  return static_cast<uint8_t>(std::bit_width(region_count - 1));
}

void read_router_keys(TableReader& table, const HostGroup& group, size_t region_count, Scenario& scenario) {
  const uint8_t zone_bit_count = read_zone_bit_count(table, region_count);
  const double disk_cache_mib = table.get_number("disk_cache_mib", {1, 1e8}, 0);
  const double egress_limit_mbps = table.get_number("egress_limit_mbps", {0.1, 1e7}, 0);
  for (ScenarioHost& host : std::span(scenario.hosts).subspan(group.first_host_index, group.count)) {
    host.zone_bit_count = zone_bit_count;
    host.disk_cache_bytes = static_cast<uint64_t>(disk_cache_mib * (1 << 20));
    if (egress_limit_mbps > 0) host.egress_limit_bps = 1e6 * egress_limit_mbps;
  }
}

void add_node_link(ExpansionState& state, size_t host_index, size_t upstream_host_index, size_t class_index,
                   std::optional<size_t> egress_link_index) {
  add_link(state, host_index, upstream_host_index, class_index);
  ScenarioLink& link = state.scenario.links.back();
  link.egress_link_index = egress_link_index;
  const Duration region_delay =
      state.scenario.find_region_rtt(host_index, upstream_host_index).value_or(0s) / 2;
  link.parameters.downlink.delay += region_delay;
  link.parameters.uplink.delay += region_delay;
}

/// Returns whether the links cross the egress links of `upstream`.
bool read_egress_flag(TableReader& table, const Scenario& scenario, const HostGroup& upstream) {
  if (!table.get_flag("egress")) return false;
  const std::optional<size_t> link_index = scenario.hosts[upstream.first_host_index].egress_link_index;
  if (!link_index) table.throw_error("egress", "requires an upstream group with egress_link_class");
  if (scenario.shared_links[*link_index].parameters.is_udp_blocked)
    table.throw_error("egress",
                      "requires an egress_link_class that allows UDP, because only clients use TCP");
  return true;
}

}  // namespace

HostGroup add_group(TableReader& table, Scenario& scenario, HostRole role, uint64_t cache_bytes) {
  HostGroup group{read_unique_name(table, list_names(scenario.groups)), role, scenario.hosts.size(),
                  table.get_integer("count", {1, kMaxHostCount})};
  if (scenario.hosts.size() + group.count > kMaxHostCount) {
    table.throw_error("count", fmt::format("exceeds the limit of {} hosts per scenario", kMaxHostCount));
  }
  scenario.hosts.insert(scenario.hosts.end(), group.count,
                        {.role = role, .group_index = scenario.groups.size(), .cache_bytes = cache_bytes});
  scenario.groups.push_back(group);
  return group;
}

void check_link_count(const TableReader& table, std::string_view key, size_t link_count) {
  if (link_count > kMaxLinkCount) {
    table.throw_error(key, fmt::format("exceeds the limit of {} links per scenario", kMaxLinkCount));
  }
}

void add_link(ExpansionState& state, size_t downstream_host_index, size_t upstream_host_index,
              size_t class_index) {
  state.scenario.hosts[downstream_host_index].link_indices.push_back(state.scenario.links.size());
  Random random(state.random());
  const uint64_t downlink_seed = random();
  const uint64_t uplink_seed = random();
  state.scenario.links.push_back({downstream_host_index, upstream_host_index, class_index,
                                  sample_link(state.link_classes[class_index], random), downlink_seed,
                                  uplink_seed});
}

bool read_same_region(TableReader& table, const ExpansionState& state, size_t group_index,
                      size_t other_group_index) {
  if (!table.get_flag("same_region")) return false;
  if (state.region_counts[group_index] == 0 || state.region_counts[other_group_index] == 0) {
    table.throw_error("same_region", "requires region_count on both node groups");
  }
  return true;
}

IndexRange find_region_members(const ExpansionState& state, size_t group_index, size_t host_index) {
  const size_t host_group_index = state.scenario.hosts[host_index].group_index;
  const HostGroup& host_group = state.scenario.groups[host_group_index];
  const size_t region_count =
      std::max<size_t>(std::min(state.region_counts[group_index], state.region_counts[host_group_index]), 1);
  const size_t region_index = (host_index - host_group.first_host_index) * region_count / host_group.count;
  const size_t count = state.scenario.groups[group_index].count;
  return {((region_index * count) + region_count - 1) / region_count,
          (((region_index + 1) * count) + region_count - 1) / region_count};
}

size_t add_shared_link(ExpansionState& state, SharedLink link) {
  Random random(state.random());
  link.seed = random();
  link.parameters = sample_link(state.link_classes[link.class_index], random);
  state.scenario.shared_links.push_back(std::move(link));
  return state.scenario.shared_links.size() - 1;
}

void expand_node_group(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"name", "role", "count", "cache_mib", "region_count", "egress_link_class",
                             "clock_offset_ms", "disk_cache_mib", "egress_limit_mbps", "zone"});
  const auto role = table.get_choice<HostRole>("role", {"origin", "router"});
  const double cache_mib = table.get_number("cache_mib", {1, 1e8}, role == HostRole::kRouter ? 1024 : 0);
  const HostGroup group =
      add_group(table, state.scenario, role, static_cast<uint64_t>(cache_mib * (1 << 20)));
  state.region_counts.push_back(table.get_integer("region_count", {1, static_cast<double>(group.count)}, 0));
  state.scenario.region_count = std::max(state.scenario.region_count, state.region_counts.back());
  if (role == HostRole::kRouter) read_router_keys(table, group, state.region_counts.back(), state.scenario);
  const Interval offset_ms = table.get_linear_interval("clock_offset_ms", kClockOffsetLimitsMs, 0);
  // The offsets have their own generator, so that they do not resample the egress links.
  Random clock_random(~Random(state.random)());
  for (size_t index = group.first_host_index; index < state.scenario.hosts.size(); ++index)
    state.scenario.hosts[index].clock_offset = from_seconds(offset_ms.sample_uniform(clock_random) / 1000);
  if (!table.has_key("egress_link_class")) return;
  const auto class_index = table.get_choice<size_t>("egress_link_class", state.scenario.link_class_names);
  for (size_t index = group.first_host_index; index < state.scenario.hosts.size(); ++index) {
    ScenarioHost& host = state.scenario.hosts[index];
    host.egress_link_index =
        add_shared_link(state, {.is_egress = true, .router_index = index, .class_index = class_index});
  }
}

void expand_links(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys(
      {"downstream", "upstream", "link_class", "degree", "offset", "same_region", "egress"});
  const Scenario& scenario = state.scenario;
  const auto downstream_index = table.get_choice<size_t>("downstream", list_names(scenario.groups));
  const auto upstream_index = table.get_choice<size_t>("upstream", list_names(scenario.groups));
  const HostGroup& downstream = scenario.groups[downstream_index];
  const HostGroup& upstream = scenario.groups[upstream_index];
  const auto class_index = table.get_choice<size_t>("link_class", scenario.link_class_names);
  if (state.link_classes[class_index].is_udp_blocked)
    table.throw_error("link_class", "must allow UDP, because only clients use TCP");
  const size_t degree = table.get_integer("degree", {1, static_cast<double>(upstream.count)}, 1);
  const size_t offset = table.get_integer("offset", {0, kMaxHostCount}, 0);
  const bool is_in_same_region = read_same_region(table, state, downstream_index, upstream_index);
  const bool uses_egress_link = read_egress_flag(table, scenario, upstream);
  check_link_count(table, "degree", scenario.links.size() + (downstream.count * degree));

  size_t skipped_count = 0;
  for (size_t index = 0; index < downstream.count; ++index) {
    const size_t host_index = downstream.first_host_index + index;
    const auto [begin, end] = is_in_same_region ? find_region_members(state, upstream_index, host_index)
                                                : IndexRange{0, upstream.count};
    for (size_t step = 0; step < degree; ++step) {
      const size_t peer_index = upstream.first_host_index + begin + ((index + offset + step) % (end - begin));
      if (peer_index == host_index || has_upstream_link(scenario, host_index, peer_index) ||
          has_upstream_link(scenario, peer_index, host_index)) {
        ++skipped_count;
      } else {
        add_node_link(state, host_index, peer_index, class_index,
                      uses_egress_link ? scenario.hosts[peer_index].egress_link_index : std::nullopt);
      }
    }
  }
  if (skipped_count > 0) {
    table.add_warning(
        "upstream",
        fmt::format("skips {} links that join a node to itself or to an existing neighbor", skipped_count));
  }
}

}  // namespace rankcast::testbed
