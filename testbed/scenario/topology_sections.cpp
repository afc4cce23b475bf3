// [[node_groups]], [[links]] and [[client_groups]].
#include "testbed/scenario/sampling.hpp"
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxInterfaceCount = 64;

/// Indices within a group.
struct IndexRange {
  size_t begin = 0;
  size_t end = 0;
};

struct InterfacePlan {
  size_t class_index = 0;
  size_t router_group_index = 0;
  ZipfDistribution distribution;
  bool is_in_same_region = false;
};

struct ArrivalProcess {
  Duration start_time{};
  double length_s = 0;
  std::optional<double> scale_s;  ///< nullopt: uniform.

  Duration sample_time(Random& random) const {
    return start_time + from_seconds(scale_s ? sample_truncated_exponential(random, *scale_s, length_s)
                                             : length_s * random.sample_uniform());
  }
};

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

/// Returns the members of the group in the region that corresponds to that of the host.
IndexRange find_region_members(const ExpansionState& state, size_t group_index, size_t host_index) {
  const size_t host_group_index = state.scenario.hosts[host_index].group_index;
  const HostGroup& host_group = state.scenario.groups[host_group_index];
  const size_t region_count =
      std::min(state.region_counts[group_index], state.region_counts[host_group_index]);
  const size_t region_index = (host_index - host_group.first_host_index) * region_count / host_group.count;
  const size_t count = state.scenario.groups[group_index].count;
  return {((region_index * count) + region_count - 1) / region_count,
          (((region_index + 1) * count) + region_count - 1) / region_count};
}

std::vector<InterfacePlan> read_interfaces(TableReader& group_table, const ExpansionState& state) {
  const Scenario& scenario = state.scenario;
  std::vector<InterfacePlan> plans;
  for (TableReader& table : group_table.get_tables("interfaces")) {
    table.reject_unknown_keys({"link_class", "router_group", "zipf_exponent", "same_region"});
    const auto group_index = table.get_choice<size_t>("router_group", list_names(scenario.groups));
    const HostGroup& group = scenario.groups[group_index];
    if (group.role == HostRole::kClient) table.throw_error("router_group", "must name a node group");
    plans.push_back(
        {table.get_choice<size_t>("link_class", scenario.link_class_names), group_index,
         ZipfDistribution(group.count, table.get_number("zipf_exponent", kZipfExponentLimits, 0)),
         !plans.empty() && read_same_region(table, state, group_index, plans[0].router_group_index)});
    table.warn_about_unread_keys();
  }
  if (plans.empty() || plans.size() > kMaxInterfaceCount) {
    group_table.throw_error("interfaces", fmt::format("must have from 1 to {} elements", kMaxInterfaceCount));
  }
  return plans;
}

ArrivalProcess read_arrival_process(TableReader table) {
  table.reject_unknown_keys({"process", "start_s", "end_s", "scale_s"});
  ArrivalProcess process{.start_time = table.get_seconds("start_s", 0s)};
  process.length_s = to_seconds(table.get_seconds("end_s", process.start_time) - process.start_time);
  if (process.length_s < 0) table.throw_error("end_s", "must not be less than start_s");
  if (table.get_choice<bool>("process", {"uniform", "truncated_exponential"}, false)) {
    process.scale_s = table.get_number("scale_s", {1e-6, 1e6});
  }
  table.warn_about_unread_keys();
  return process;
}

void connect_client(ExpansionState& state, size_t host_index, const std::vector<InterfacePlan>& plans) {
  std::optional<size_t> first_router_index;
  for (const InterfacePlan& plan : plans) {
    const HostGroup& group = state.scenario.groups[plan.router_group_index];
    const IndexRange range = plan.is_in_same_region
                                 ? find_region_members(state, plan.router_group_index, *first_router_index)
                                 : IndexRange{0, group.count};
    const size_t router_index =
        group.first_host_index + plan.distribution.sample_index(state.random, range.begin, range.end);
    add_link(state, host_index, router_index, plan.class_index);
    if (!first_router_index) {
      first_router_index = router_index;
      state.scenario.hosts[host_index].region_index = state.scenario.hosts[router_index].region_index;
    }
  }
}

bool has_upstream_link(const Scenario& scenario, size_t host_index, size_t upstream_host_index) {
  return std::ranges::any_of(scenario.hosts[host_index].link_indices, [&](size_t link_index) {
    return scenario.links[link_index].upstream_host_index == upstream_host_index;
  });
}

}  // namespace

void expand_node_group(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"name", "role", "count", "cache_mib", "region_count"});
  const auto role = table.get_choice<HostRole>("role", {"origin", "router"});
  const double cache_mib = table.get_number("cache_mib", {1, 1e8}, role == HostRole::kRouter ? 1024 : 0);
  const HostGroup group =
      add_group(table, state.scenario, role, static_cast<uint64_t>(cache_mib * (1 << 20)));
  state.region_counts.push_back(table.get_integer("region_count", {1, static_cast<double>(group.count)}, 0));
  state.scenario.region_count = std::max(state.scenario.region_count, state.region_counts.back());
}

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

void expand_links(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"downstream", "upstream", "link_class", "degree", "offset", "same_region"});
  const Scenario& scenario = state.scenario;
  const auto downstream_index = table.get_choice<size_t>("downstream", list_names(scenario.groups));
  const auto upstream_index = table.get_choice<size_t>("upstream", list_names(scenario.groups));
  const HostGroup& downstream = scenario.groups[downstream_index];
  const HostGroup& upstream = scenario.groups[upstream_index];
  const auto class_index = table.get_choice<size_t>("link_class", scenario.link_class_names);
  const size_t degree = table.get_integer("degree", {1, static_cast<double>(upstream.count)}, 1);
  const size_t offset = table.get_integer("offset", {0, kMaxHostCount}, 0);
  const bool is_in_same_region = read_same_region(table, state, downstream_index, upstream_index);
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
        add_link(state, host_index, peer_index, class_index);
      }
    }
  }
  if (skipped_count > 0) {
    table.add_warning(
        "upstream",
        fmt::format("skips {} links that join a node to itself or to an existing neighbor", skipped_count));
  }
}

void expand_client_group(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys(
      {"name", "count", "content", "object_selection", "interfaces", "arrival", "output", "expected_result"});
  Scenario& scenario = state.scenario;
  const HostGroup group = add_group(table, scenario, HostRole::kClient, 0);
  const ContentGroup& content =
      scenario.contents[table.get_choice<size_t>("content", list_names(scenario.contents))];
  const ZipfDistribution popularity(content.count, content.zipf_exponent);
  const bool is_round_robin =
      table.get_choice<bool>("object_selection", {"popularity", "round_robin"}, false);
  const std::vector<InterfacePlan> interfaces = read_interfaces(table, state);
  check_link_count(table, "interfaces", scenario.links.size() + (group.count * interfaces.size()));
  const ArrivalProcess arrival = read_arrival_process(table.get_table("arrival"));
  const auto output = table.get_choice<OutputKind>("output", {"file", "hash_sink"}, OutputKind::kHashSink);
  const auto expected_result = table.get_choice<ExpectedResult>(
      "expected_result", {"success", "unavailable", "success_or_unavailable", "error", "cancelled"},
      ExpectedResult::kSuccess);

  for (size_t index = 0; index < group.count; ++index) {
    const size_t popular_index = popularity.sample_index(state.random, 0, content.count);
    scenario.hosts[group.first_host_index + index].fetch = {
        content.first_object_index + (is_round_robin ? index % content.count : popular_index),
        arrival.sample_time(state.random), output, expected_result};
    connect_client(state, group.first_host_index + index, interfaces);
  }
}

}  // namespace rankcast::testbed
