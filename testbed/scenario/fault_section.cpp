// [[faults]].
#include "testbed/scenario/sampling.hpp"
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr std::array<std::string_view, 14> kActionNames = {
    "crash",   "start",  "power_loss",      "pause",           "partition", "link_down",  "nat_rebind",
    "set_mtu", "cancel", "corrupt_payload", "corrupt_storage", "set_rate",  "step_clock", "add_loss"};

constexpr size_t kMaxFaultCount = 2'000'000;

/// The values of `direction`: "both", then one name for each single direction.
enum class Selection : uint8_t { kBoth, kFirst, kSecond };

void check_target_role(const TableReader& table, FaultAction action, HostRole role) {
  const auto require_role = [&](FaultAction limited_action, HostRole required_role,
                                std::string_view role_name) {
    if (action == limited_action && role != required_role) {
      table.throw_error("group", fmt::format("must name a group of {} for {}", role_name, to_string(action)));
    }
  };
  require_role(FaultAction::kCancel, HostRole::kClient, "clients");
  require_role(FaultAction::kCorruptPayload, HostRole::kRouter, "routers");
  require_role(FaultAction::kCorruptStorage, HostRole::kOrigin, "origins");
  if (action == FaultAction::kStepClock && role == HostRole::kClient)
    table.throw_error("group", "must name a node group for step_clock");
}

std::vector<size_t> read_targets(TableReader& table, ExpansionState& state, FaultAction action) {
  const Scenario& scenario = state.scenario;
  const HostGroup& group = scenario.groups[table.get_choice<size_t>("group", list_names(scenario.groups))];
  check_target_role(table, action, group.role);
  std::vector<size_t> targets = table.get_indices("indices", group.count);
  for (size_t& target : targets) target += group.first_host_index;
  if (const std::vector<bool> regions = read_regions(table, "regions", scenario); !regions.empty()) {
    std::erase_if(targets, [&](size_t target) { return !is_in_regions(scenario.hosts[target], regions); });
    if (targets.empty()) table.throw_error("regions", "selects no member of the group");
  }
  if (!table.has_key("fraction")) return targets;
  const double exact_count = table.get_number("fraction", {0, 1}) * static_cast<double>(targets.size());
  const auto count = static_cast<size_t>(exact_count < 1 ? std::ceil(exact_count) : std::round(exact_count));
  return sample_subset(state.random, std::move(targets), count);
}

void add_partition_directions(TableReader& table, const Scenario& scenario, Fault& fault) {
  const auto selection =
      table.get_choice<Selection>("direction", {"both", "outbound", "inbound"}, Selection::kBoth);
  const std::vector<bool> regions = read_regions(table, "regions", scenario);
  std::set<size_t> members(fault.host_indices.begin(), fault.host_indices.end());
  const bool includes_clients = table.get_flag("with_clients");
  for (size_t index = 0; index < scenario.hosts.size() && (includes_clients || !regions.empty()); ++index) {
    const ScenarioHost& host = scenario.hosts[index];
    if (host.role != HostRole::kClient) continue;
    const size_t router_index = scenario.links[host.link_indices.front()].upstream_host_index;
    if (is_in_regions(host, regions) || (includes_clients && members.contains(router_index)))
      members.insert(index);
  }
  for (const size_t host_index : members) {
    for (const size_t link_index : scenario.list_host_links(host_index)) {
      const ScenarioLink& link = scenario.links[link_index];
      if (members.contains(link.downstream_host_index) && members.contains(link.upstream_host_index))
        continue;
      Direction outbound = Direction::kUplink;
      Direction inbound = Direction::kDownlink;
      if (link.upstream_host_index == host_index) std::swap(outbound, inbound);
      if (selection != Selection::kSecond) fault.link_directions.push_back({link_index, outbound});
      if (selection != Selection::kFirst) fault.link_directions.push_back({link_index, inbound});
    }
  }
  fault.member_indices.assign(members.begin(), members.end());
  fault.blocks_outbound = selection != Selection::kSecond;
  fault.blocks_inbound = selection != Selection::kFirst;
}

/// Returns the links of `interface_index`, or of all interfaces of the host.
std::vector<size_t> read_interface_links(TableReader& table, const Scenario& scenario, size_t host_index) {
  if (!table.has_key("interface_index")) return scenario.list_host_links(host_index);
  const ScenarioHost& host = scenario.hosts[host_index];
  const Interval limits{0, static_cast<double>(host.link_indices.size()) - 1};
  const size_t link_index = host.link_indices[table.get_integer("interface_index", limits)];
  if (host.role != HostRole::kClient) return {link_index};
  std::vector<size_t> link_indices;
  std::ranges::copy(scenario.list_interface_links(link_index), std::back_inserter(link_indices));
  return link_indices;
}

void read_rate_change(TableReader& table, const Scenario& scenario, Fault& fault) {
  fault.rate_multiplier = table.get_number("rate_multiplier", {0, 1000});
  const bool is_egress_only = table.get_flag("egress");
  std::set<size_t> link_indices;
  for (const size_t host_index : fault.host_indices) {
    const std::optional<size_t> egress_index = scenario.hosts[host_index].egress_link_index;
    if (is_egress_only && !egress_index)
      table.throw_error("egress", "requires a group with egress_link_class");
    if (egress_index && (is_egress_only || !table.has_key("interface_index")))
      fault.egress_link_indices.push_back(*egress_index);
    if (is_egress_only) continue;
    for (const size_t link_index : read_interface_links(table, scenario, host_index)) {
      if (!scenario.links[link_index].primary_link_index) link_indices.insert(link_index);
    }
  }
  fault.rate_link_indices.assign(link_indices.begin(), link_indices.end());
}

void add_interface_directions(TableReader& table, const Scenario& scenario, Selection selection,
                              Fault& fault) {
  if (scenario.hosts[fault.host_indices.front()].role != HostRole::kClient &&
      !table.has_key("interface_index")) {
    fault.member_indices = fault.host_indices;
    std::ranges::sort(fault.member_indices);
    fault.has_direction = {selection != Selection::kFirst, selection != Selection::kSecond};
  }
  for (const size_t host_index : fault.host_indices) {
    for (const size_t link_index : read_interface_links(table, scenario, host_index)) {
      if (selection != Selection::kSecond) fault.link_directions.push_back({link_index, Direction::kUplink});
      if (selection != Selection::kFirst) fault.link_directions.push_back({link_index, Direction::kDownlink});
    }
  }
}

Selection read_link_direction(TableReader& table) {
  return table.get_choice<Selection>("direction", {"both", "uplink", "downlink"}, Selection::kBoth);
}

void read_added_loss(TableReader& table, const Scenario& scenario, Fault& fault) {
  fault.probability = table.get_number("probability", {0, 1});
  std::vector<LinkDirection>& directions = fault.link_directions;
  add_interface_directions(table, scenario, read_link_direction(table), fault);
  if (table.get_flag("egress")) {
    const std::set<size_t> targets(fault.host_indices.begin(), fault.host_indices.end());
    if (!scenario.hosts[*targets.begin()].egress_link_index)
      table.throw_error("egress", "requires a group with egress_link_class");
    std::erase_if(directions, [&](LinkDirection direction) {
      const ScenarioLink& link = scenario.links[direction.link_index];
      return !link.egress_link_index || !targets.contains(link.upstream_host_index);
    });
  }
  // A link between two targets is listed twice.
  std::sort(directions.begin(), directions.end());
  directions.erase(std::unique(directions.begin(), directions.end()), directions.end());
}

void read_action_parameters(TableReader& table, const Scenario& scenario, Fault& fault) {
  switch (fault.action) {
    case FaultAction::kPartition:
      add_partition_directions(table, scenario, fault);
      break;
    case FaultAction::kLinkDown:
      add_interface_directions(table, scenario, read_link_direction(table), fault);
      break;
    case FaultAction::kAddLoss:
      read_added_loss(table, scenario, fault);
      break;
    case FaultAction::kNatRebind:
      add_interface_directions(table, scenario, Selection::kFirst, fault);
      break;
    case FaultAction::kSetMtu:
      add_interface_directions(table, scenario, Selection::kBoth, fault);
      fault.mtu_bytes = table.get_integer("mtu_bytes", {68, 65'536});
      break;
    case FaultAction::kSetRate:
      read_rate_change(table, scenario, fault);
      break;
    case FaultAction::kStepClock:
      fault.clock_step = from_seconds(table.get_number("step_ms", kClockOffsetLimitsMs) / 1000);
      break;
    case FaultAction::kCorruptPayload:
      fault.probability = table.get_number("probability", {0, 1});
      break;
    case FaultAction::kCorruptStorage:
      fault.content_index = table.get_choice<size_t>("content", list_names(scenario.contents));
      fault.byte_count = table.get_integer("byte_count", {1, 1e7});
      break;
    default:
      break;
  }
}

bool is_reversible(FaultAction action) {
  return action != FaultAction::kNatRebind && action != FaultAction::kCancel &&
         action != FaultAction::kCorruptStorage && action != FaultAction::kStart;
}

void read_schedule(TableReader& table, const Scenario& scenario, Fault& fault) {
  if (table.has_key("after_publish")) {
    const auto content_index = table.get_choice<size_t>("after_publish", list_names(scenario.contents));
    if (scenario.contents[content_index].timed_publish) fault.after_publish_content_index = content_index;
    fault.start_time = table.get_seconds("at_s", 0s);
  } else {
    fault.start_time = table.get_seconds("at_s");
  }
  if (table.has_key("duration_s") && is_reversible(fault.action))
    fault.duration = table.get_seconds("duration_s");
}

}  // namespace

std::string_view to_string(FaultAction action) { return kActionNames[static_cast<size_t>(action)]; }

void expand_fault(TableReader& table, ExpansionState& state) {
  table.reject_unknown_keys({"action", "at_s", "after_publish", "duration_s", "interval_s", "group",
                             "indices", "fraction", "regions", "direction", "interface_index", "mtu_bytes",
                             "probability", "content", "byte_count", "rate_multiplier", "egress", "step_ms",
                             "with_clients"});
  Scenario& scenario = state.scenario;
  Fault prototype{.action = table.get_choice<FaultAction>("action", kActionNames)};
  read_schedule(table, scenario, prototype);
  const std::vector<size_t> targets = read_targets(table, state, prototype.action);
  const Duration interval = table.get_seconds("interval_s", 0s);
  const size_t targets_per_fault = interval > 0s ? 1 : targets.size();
  for (size_t index = 0; index < targets.size(); index += targets_per_fault) {
    if (scenario.faults.size() == kMaxFaultCount || prototype.start_time > 10'000'000s) {
      table.throw_error("interval_s",
                        fmt::format("exceeds the limit of {} faults or 10^7 s", kMaxFaultCount));
    }
    Fault& fault = scenario.faults.emplace_back(prototype);
    fault.host_indices.assign(targets.begin() + index, targets.begin() + index + targets_per_fault);
    fault.seed = state.random();
    read_action_parameters(table, scenario, fault);
    std::sort(fault.link_directions.begin(), fault.link_directions.end());
    prototype.start_time += interval;
  }
}

}  // namespace rankcast::testbed
