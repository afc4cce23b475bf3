// [[client_groups]].
#include <map>

#include "testbed/scenario/sampling.hpp"
#include "testbed/scenario/topology_sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxInterfaceCount = 64;

/// The limit of `--via`.
constexpr size_t kMaxRoutersPerInterface = 16;

/// Each link behind a NAT takes one of Linux's 28,232 ephemeral ports.
constexpr size_t kMaxLinksPerPublicAddress = 25'000;

/// Above it, only the links of an interface to its region and to the bootstrap routers are not implicit.
constexpr size_t kMaxDiscoveryLinkCount = 100'000;

struct InterfacePlan {
  size_t class_index = 0;
  size_t router_group_index = 0;
  ZipfDistribution distribution;
  bool is_in_same_region = false;
  size_t router_count = 1;             ///< The most routers to which one client has links.
  std::optional<Duration> remote_rtt;  ///< Set with `discovery`.
  size_t bootstrap_group_index = 0;
  size_t remote_router_count = 0;  ///< Every client reaches this many of the first routers of that group.
  bool is_backup = false;
  std::optional<uint64_t> budget_bytes;
  std::optional<size_t> shared_class_index;
  size_t clients_per_shared_link = 0;
  bool is_shared_across_routers = false;
  bool is_shared_across_groups = false;
  OpenSharedLinks open_shared_links;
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

void assign_service_areas(TableReader& table, ExpansionState& state, size_t group_index) {
  Scenario& scenario = state.scenario;
  const HostGroup& group = scenario.groups[group_index];
  if (group.role != HostRole::kRouter) table.throw_error("discovery", "requires a group of routers");
  if (scenario.hosts[group.first_host_index].service_area_index) return;
  const size_t area_count = std::max<size_t>(state.region_counts[group_index], 1);
  const size_t zone_size = size_t{1} << scenario.hosts[group.first_host_index].zone_bit_count;
  while (get_address_block(scenario.service_area_count) % zone_size != 0) ++scenario.service_area_count;
  for (size_t index = 0; index < group.count; ++index) {
    scenario.hosts[group.first_host_index + index].service_area_index =
        scenario.service_area_count + (index * area_count / group.count);
  }
  scenario.service_area_count += std::max(area_count, zone_size);
  if (scenario.service_area_count > kMaxServiceAreaCount)
    table.throw_error("discovery", fmt::format("supports at most {} regions", kMaxServiceAreaCount));
}

/// Leaves the links to the client's region and to the bootstrap routers.
void limit_remote_routers(const ExpansionState& state, InterfacePlan& plan) {
  const std::vector<HostGroup>& groups = state.scenario.groups;
  const size_t region_size =
      find_region_members(state, plan.router_group_index, groups[plan.router_group_index].first_host_index)
          .end;
  plan.remote_router_count = std::min(groups[plan.bootstrap_group_index].count, kBootstrapRouterCount);
  plan.router_count = region_size + plan.remote_router_count;
}

void read_router_choice_keys(TableReader& table, ExpansionState& state, InterfacePlan& plan) {
  const HostGroup& group = state.scenario.groups[plan.router_group_index];
  if (!table.get_flag("discovery")) {
    plan.router_count = std::min(group.count, table.get_integer("router_count", {1, kMaxHostCount}, 1));
    if (plan.router_count <= kMaxRoutersPerInterface) return;
    table.add_warning("router_count",
                      fmt::format("is reduced to {}, the limit of a path", kMaxRoutersPerInterface));
    plan.router_count = kMaxRoutersPerInterface;
    return;
  }
  assign_service_areas(table, state, plan.router_group_index);
  plan.remote_rtt = from_seconds(table.get_number("remote_rtt_ms", kExtraRttLimitsMs, 60) / 1000);
  if (table.has_key("bootstrap_group")) {
    plan.bootstrap_group_index =
        table.get_choice<size_t>("bootstrap_group", list_names(state.scenario.groups));
    assign_service_areas(table, state, plan.bootstrap_group_index);
    limit_remote_routers(state, plan);
    return;
  }
  plan.bootstrap_group_index = plan.router_group_index;
  plan.router_count = plan.remote_router_count = group.count;
  if (group.count * state.scenario.groups.back().count <= kMaxDiscoveryLinkCount) return;
  limit_remote_routers(state, plan);
  plan.router_count = std::min(group.count, plan.router_count);
}

void read_shared_link_keys(TableReader& table, const ExpansionState& state, InterfacePlan& plan) {
  if (!table.has_key("shared_link_class")) return;
  plan.shared_class_index = table.get_choice<size_t>("shared_link_class", state.scenario.link_class_names);
  plan.clients_per_shared_link = table.get_integer("clients_per_shared_link", {1, kMaxHostCount});
  plan.is_shared_across_routers = table.get_flag("shared_across_routers");
  plan.is_shared_across_groups = table.get_flag("shared_across_groups");
  const size_t client_count = std::min(
      plan.clients_per_shared_link,
      plan.is_shared_across_groups ? state.scenario.hosts.size() : state.scenario.groups.back().count);
  if (state.link_classes[*plan.shared_class_index].has_nat &&
      client_count * plan.router_count > kMaxLinksPerPublicAddress) {
    table.throw_error(
        "clients_per_shared_link",
        fmt::format("times router_count must be at most {} with nat = true", kMaxLinksPerPublicAddress));
  }
}

std::vector<InterfacePlan> read_interfaces(TableReader& group_table, ExpansionState& state) {
  const Scenario& scenario = state.scenario;
  std::vector<InterfacePlan> plans;
  for (TableReader& table : group_table.get_tables("interfaces")) {
    table.reject_unknown_keys({"link_class", "router_group", "zipf_exponent", "same_region", "router_count",
                               "shared_link_class", "clients_per_shared_link", "shared_across_routers",
                               "shared_across_groups", "backup", "budget_bytes", "discovery", "remote_rtt_ms",
                               "bootstrap_group"});
    const auto group_index = table.get_choice<size_t>("router_group", list_names(scenario.groups));
    const HostGroup& group = scenario.groups[group_index];
    if (group.role == HostRole::kClient) table.throw_error("router_group", "must name a node group");
    InterfacePlan plan{.class_index = table.get_choice<size_t>("link_class", scenario.link_class_names),
                       .router_group_index = group_index,
                       .distribution = ZipfDistribution(
                           group.count, table.get_number("zipf_exponent", kZipfExponentLimits, 0)),
                       .is_in_same_region = !plans.empty() && read_same_region(table, state, group_index,
                                                                               plans[0].router_group_index),
                       .is_backup = table.get_flag("backup")};
    read_router_choice_keys(table, state, plan);
    if (table.has_key("budget_bytes")) plan.budget_bytes = table.get_integer("budget_bytes", {0, 1e15});
    read_shared_link_keys(table, state, plan);
    table.warn_about_unread_keys();
    plans.push_back(std::move(plan));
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

void join_shared_link(ExpansionState& state, InterfacePlan& plan, ScenarioLink& link) {
  if (!plan.shared_class_index) return;
  OpenSharedLinks& open_links = plan.is_shared_across_groups
                                    ? state.open_shared_links[*plan.shared_class_index]
                                    : plan.open_shared_links;
  OpenSharedLink& open_link = open_links[plan.is_shared_across_routers ? SIZE_MAX : link.upstream_host_index];
  if (open_link.free_slot_count == 0) {
    open_link.link_index = add_shared_link(
        state, {.router_index = link.upstream_host_index, .class_index = *plan.shared_class_index});
    open_link.free_slot_count = plan.clients_per_shared_link;
    open_link.address_index = link.address_index;
  }
  --open_link.free_slot_count;
  link.shared_link_index = open_link.link_index;
  if (!state.link_classes[*plan.shared_class_index].has_nat) return;
  link.parameters.has_nat = true;
  link.address_index = open_link.address_index;
}

/// Returns the host index of a client's remote router `index`. A separate bootstrap group rotates, as DNS
/// does.
size_t get_remote_router_index(const Scenario& scenario, const InterfacePlan& plan, size_t client_index,
                               size_t index) {
  const HostGroup& group = scenario.groups[plan.bootstrap_group_index];
  const size_t offset = plan.bootstrap_group_index == plan.router_group_index ? 0 : client_index;
  return group.first_host_index + ((offset + index) % group.count);
}

/// Returns the host indices of the other routers of an interface that has sampled `router_index`.
std::vector<size_t> list_alternates(const ExpansionState& state, const InterfacePlan& plan,
                                    size_t client_index, size_t router_index) {
  const HostGroup& group = state.scenario.groups[plan.router_group_index];
  const auto [begin, end] = find_region_members(state, plan.router_group_index, router_index);
  const size_t first_index = group.first_host_index + begin;
  std::vector<size_t> alternates;
  for (size_t step = 1; step < std::min(plan.router_count, end - begin); ++step)
    alternates.push_back(first_index + ((router_index - first_index + step) % (end - begin)));
  for (size_t index = 0; index < plan.remote_router_count; ++index) {
    const size_t host_index = get_remote_router_index(state.scenario, plan, client_index, index);
    if (host_index < first_index || host_index >= group.first_host_index + end)
      alternates.push_back(host_index);
  }
  return alternates;
}

std::optional<size_t> find_bootstrap_index(const Scenario& scenario, const InterfacePlan& plan,
                                           const ScenarioLink& link) {
  for (size_t index = 0; index < std::min(plan.remote_router_count, kBootstrapRouterCount); ++index) {
    if (get_remote_router_index(scenario, plan, link.downstream_host_index, index) ==
        link.upstream_host_index)
      return index;
  }
  return std::nullopt;
}

/// Adds the link to the sampled router, and then those to its alternates.
void add_interface(ExpansionState& state, InterfacePlan& plan, size_t host_index, size_t router_index) {
  Scenario& scenario = state.scenario;
  const size_t primary_index = scenario.links.size();
  add_link(state, host_index, router_index, plan.class_index);
  ScenarioLink& primary = scenario.links.back();
  primary.egress_link_index = scenario.hosts[router_index].egress_link_index;
  primary.is_backup = plan.is_backup;
  primary.budget_bytes = plan.budget_bytes;
  if (plan.remote_rtt) {
    primary.service_area_index = scenario.hosts[router_index].service_area_index;
    primary.default_remote_rtt = *plan.remote_rtt;
    primary.bootstrap_index = find_bootstrap_index(scenario, plan, primary);
    primary.address_index = state.address_counts[*primary.service_area_index]++;
  }
  join_shared_link(state, plan, primary);

  const std::vector<size_t> alternates = list_alternates(state, plan, host_index, router_index);
  primary.alternate_count = alternates.size();
  for (const size_t alternate_index : alternates) {
    ScenarioLink alternate = scenario.make_alternate_link(primary_index, alternate_index);
    alternate.bootstrap_index = find_bootstrap_index(scenario, plan, alternate);
    scenario.links.push_back(std::move(alternate));
  }
}

/// Returns, for each region of the `regions` key, its routers in the group that the first interface samples.
std::vector<IndexRange> read_home_ranges(TableReader& table, const ExpansionState& state,
                                         size_t group_index) {
  const std::vector<bool> regions = read_regions(table, "regions", state.scenario);
  std::vector<IndexRange> ranges;
  if (regions.empty()) return ranges;
  const HostGroup& group = state.scenario.groups[group_index];
  for (size_t index = 0; index < group.count;) {
    const IndexRange range = find_region_members(state, group_index, group.first_host_index + index);
    if (is_in_regions(state.scenario.hosts[group.first_host_index + index], regions)) ranges.push_back(range);
    index = range.end;
  }
  if (ranges.empty()) table.throw_error("regions", "selects no router of the first interface's router_group");
  return ranges;
}

/// `home_range` limits the router of the first interface.
void connect_client(ExpansionState& state, size_t host_index, std::vector<InterfacePlan>& plans,
                    std::optional<IndexRange> home_range) {
  std::optional<size_t> first_router_index;
  for (InterfacePlan& plan : plans) {
    const HostGroup& group = state.scenario.groups[plan.router_group_index];
    IndexRange range{0, group.count};
    if (!first_router_index) {
      range = home_range.value_or(range);
    } else if (plan.is_in_same_region) {
      range = find_region_members(state, plan.router_group_index, *first_router_index);
    }
    const size_t router_index =
        group.first_host_index + plan.distribution.sample_index(state.random, range.begin, range.end);
    add_interface(state, plan, host_index, router_index);
    if (!first_router_index) {
      first_router_index = router_index;
      state.scenario.hosts[host_index].region_index = state.scenario.hosts[router_index].region_index;
    }
  }
}

}  // namespace

void add_implicit_links(Scenario& scenario) {
  const auto router_count = static_cast<size_t>(std::ranges::count_if(
      scenario.hosts, [](const ScenarioHost& host) { return host.service_area_index.has_value(); }));
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (link.service_area_index && !link.primary_link_index && link.alternate_count + 1 < router_count)
      scenario.implicit_primary_indices.push_back(index);
  }
}

void expand_client_group(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"name", "count", "content", "object_selection", "interfaces", "arrival",
                             "output", "expected_result", "regions"});
  Scenario& scenario = state.scenario;
  const HostGroup group = add_group(table, scenario, HostRole::kClient, 0);
  const ContentGroup& content =
      scenario.contents[table.get_choice<size_t>("content", list_names(scenario.contents))];
  const ZipfDistribution popularity(content.count, content.zipf_exponent);
  const bool is_round_robin =
      table.get_choice<bool>("object_selection", {"popularity", "round_robin"}, false);
  std::vector<InterfacePlan> interfaces = read_interfaces(table, state);
  const std::vector<IndexRange> home_ranges =
      read_home_ranges(table, state, interfaces[0].router_group_index);
  size_t link_count = scenario.links.size();
  for (const InterfacePlan& plan : interfaces) link_count += group.count * plan.router_count;
  check_link_count(table, "interfaces", link_count);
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
    connect_client(
        state, group.first_host_index + index, interfaces,
        home_ranges.empty() ? std::nullopt : std::optional(home_ranges[index % home_ranges.size()]));
  }
}

}  // namespace rankcast::testbed
