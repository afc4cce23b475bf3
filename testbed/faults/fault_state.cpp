#include "testbed/faults/fault_state.hpp"

#include <algorithm>
#include <utility>

namespace rankcast::testbed {
namespace {

std::vector<FaultEvent> list_triggered_events(const Scenario& scenario, std::optional<size_t> content_index,
                                              Duration trigger_time) {
  std::vector<FaultEvent> events;
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    if (fault.after_publish_content_index != content_index) continue;
    const Duration start_time = trigger_time + fault.start_time;
    events.push_back({.time = start_time, .fault_index = index});
    if (fault.duration)
      events.push_back({.time = start_time + *fault.duration, .fault_index = index, .is_revert = true});
  }
  std::ranges::stable_sort(events, {}, &FaultEvent::time);
  return events;
}

using LinkFaults = std::multimap<size_t, const Fault*>;

void update_link_faults(LinkFaults& faults, const std::vector<size_t>& indices, const Fault& fault,
                        bool is_active) {
  for (const size_t index : indices) {
    const LinkFaults::value_type entry(index, &fault);
    if (is_active) {
      faults.insert(entry);
    } else {
      faults.erase(std::find(faults.lower_bound(index), faults.end(), entry));
    }
  }
}

double multiply_rate_factors(const LinkFaults& faults, size_t index) {
  // Below this factor, one packet could occupy the link long after the fault has been reverted.
  constexpr double kMinRateFactor = 1e-6;
  double factor = 1;
  for (auto [entry, end] = faults.equal_range(index); entry != end; ++entry)
    factor *= entry->second->rate_multiplier;
  return factor < kMinRateFactor ? 0 : factor;
}

}  // namespace

std::vector<FaultEvent> list_fault_events(const Scenario& scenario) {
  return list_triggered_events(scenario, std::nullopt, {});
}

std::vector<FaultEvent> list_fault_events(const Scenario& scenario, size_t content_index,
                                          Duration publish_time) {
  return list_triggered_events(scenario, content_index, publish_time);
}

size_t get_interface_index(const Scenario& scenario, size_t link_index) {
  link_index = scenario.get_primary_index(link_index);
  const auto& link_indices = scenario.hosts[scenario.links[link_index].downstream_host_index].link_indices;
  return static_cast<size_t>(std::ranges::find(link_indices, link_index) - link_indices.begin());
}

void apply_fault_to_model(const Fault& fault, bool is_active, const DirectionParameters& parameters,
                          LinkModel& model) {
  if (fault.action == FaultAction::kSetMtu) {
    model.set_mtu(is_active ? fault.mtu_bytes : parameters.mtu_bytes);
  } else if (fault.action == FaultAction::kAddLoss) {
    model.update_added_losses(fault.probability, is_active);
  } else {
    model.update_blocks(is_active);
  }
}

void HostState::apply_fault(const Fault& fault, bool is_active) {
  using enum FaultAction;
  const auto is_crash = [](const Fault* other) {
    return other->action == kCrash || other->action == kPowerLoss;
  };
  const auto is_pause = [](const Fault* other) { return other->action == kPause; };
  if (!is_active) {
    std::erase(active_faults, &fault);
  } else if (is_crash(&fault) || is_pause(&fault) || fault.action == kCorruptPayload) {
    active_faults.push_back(&fault);
  }
  if (fault.action == kStart) std::erase_if(active_faults, is_crash);
  clock_step += is_active ? fault.clock_step : -fault.clock_step;
  if (fault.action == kCancel) is_cancelled = true;
  is_crashed = std::ranges::any_of(active_faults, is_crash);
  if (is_crashed) std::erase_if(active_faults, is_pause);
  is_paused = std::ranges::any_of(active_faults, is_pause);
  corruption_probability = 0;
  for (const Fault* other : active_faults) {
    if (other->action == kCorruptPayload) corruption_probability = other->probability;
  }
}

FaultState::FaultState(const Scenario& scenario)
    : scenario_(&scenario),
      hosts_(scenario.hosts.size()),
      block_counts_(scenario.links.size()),
      has_path_(scenario.links.size()) {
  const auto first_client = std::ranges::find(scenario.hosts, HostRole::kClient, &ScenarioHost::role);
  backbone_links_.resize(static_cast<size_t>(first_client - scenario.hosts.begin()));
  for (size_t index = 0; index < scenario.links.size(); ++index) {
    const ScenarioLink& link = scenario.links[index];
    if (link.downstream_host_index >= get_node_count()) continue;
    backbone_links_[link.downstream_host_index].push_back(index);
    backbone_links_[link.upstream_host_index].push_back(index);
  }
  is_reachable_.assign(scenario.contents.size(), std::vector<bool>(get_node_count()));
  update_reachability();
  take_restored_links();
}

void FaultState::apply_event(const FaultEvent& event) {
  const Fault& fault = scenario_->faults[event.fault_index];
  update_hosts_and_links(fault, !event.is_revert);

  bool affects_backbone = false;
  for (const size_t host_index : fault.host_indices) {
    affects_backbone = affects_backbone || host_index < get_node_count();
    std::ranges::copy(scenario_->hosts[host_index].link_indices, std::back_inserter(affected_links_));
  }
  if (affects_backbone) {
    ++backbone_version_;
    update_reachability();
  }
}

bool FaultState::is_host_usable(size_t host_index) const {
  const HostState& host = hosts_[host_index];
  return !host.is_crashed && !host.is_paused && host.corruption_probability == 0;
}

bool FaultState::is_link_usable(size_t link_index) const {
  const ScenarioLink& link = scenario_->links[link_index];
  return block_counts_[link_index] == 0 && is_host_usable(link.downstream_host_index) &&
         is_host_usable(link.upstream_host_index);
}

double FaultState::get_link_rate_factor(size_t link_index) const {
  return multiply_rate_factors(link_rate_faults_, link_index);
}

double FaultState::get_shared_link_rate_factor(size_t shared_link_index) const {
  return multiply_rate_factors(shared_link_rate_faults_, shared_link_index);
}

double FaultState::get_downlink_delivery_ratio(size_t link_index) const {
  double ratio = 1;
  for (auto [entry, end] = downlink_loss_faults_.equal_range(link_index); entry != end; ++entry)
    ratio *= 1 - entry->second->probability;
  return ratio;
}

std::vector<std::pair<size_t, double>> FaultState::list_hop_rate_factors(const Fault& fault,
                                                                         const HopPlan& plan) const {
  std::vector<std::pair<size_t, double>> factors;
  factors.reserve(fault.egress_link_indices.size() + fault.rate_link_indices.size());
  for (const size_t index : fault.egress_link_indices)
    factors.emplace_back(index, get_shared_link_rate_factor(index));
  for (const size_t index : fault.rate_link_indices)
    factors.emplace_back(plan.routes[index].back(), get_link_rate_factor(index));
  return factors;
}

void FaultState::update_hosts_and_links(const Fault& fault, bool is_active) {
  using enum FaultAction;
  if (fault.action == kPartition || fault.action == kLinkDown) {
    for (const LinkDirection& direction : fault.link_directions)
      block_counts_[direction.link_index] += is_active ? 1 : -1;
  }
  if (fault.action == kAddLoss) {
    for (const auto& [link_index, direction] : fault.link_directions) {
      if (direction == Direction::kDownlink)
        update_link_faults(downlink_loss_faults_, {link_index}, fault, is_active);
    }
  }
  update_link_faults(link_rate_faults_, fault.rate_link_indices, fault, is_active);
  update_link_faults(shared_link_rate_faults_, fault.egress_link_indices, fault, is_active);
  for (const size_t host_index : fault.host_indices) hosts_[host_index].apply_fault(fault, is_active);
}

std::vector<bool> FaultState::find_reachable_nodes(const std::vector<size_t>& origin_indices) const {
  std::vector<bool> is_reachable(get_node_count());
  std::vector<size_t> pending_nodes = origin_indices;
  while (!pending_nodes.empty()) {
    const size_t node_index = pending_nodes.back();
    pending_nodes.pop_back();
    if (is_reachable[node_index] || !is_host_usable(node_index)) continue;
    is_reachable[node_index] = true;
    for (const size_t link_index : backbone_links_[node_index]) {
      const ScenarioLink& link = scenario_->links[link_index];
      const size_t neighbor_index = link.downstream_host_index + link.upstream_host_index - node_index;
      if (scenario_->hosts[neighbor_index].role == HostRole::kRouter && is_link_usable(link_index)) {
        pending_nodes.push_back(neighbor_index);
      }
    }
  }
  return is_reachable;
}

void FaultState::update_reachability() {
  for (size_t content_index = 0; content_index < is_reachable_.size(); ++content_index) {
    std::vector<bool> is_reachable =
        find_reachable_nodes(scenario_->contents[content_index].origin_host_indices);
    for (size_t node_index = 0; node_index < get_node_count(); ++node_index) {
      if (is_reachable[node_index] == is_reachable_[content_index][node_index]) continue;
      std::ranges::copy(scenario_->hosts[node_index].link_indices, std::back_inserter(affected_links_));
    }
    is_reachable_[content_index] = std::move(is_reachable);
  }
}

std::vector<size_t> FaultState::take_restored_links() {
  std::vector<size_t> restored_links;
  for (const size_t affected_index : std::exchange(affected_links_, {})) {
    const size_t link_index = scenario_->links[affected_index].primary_link_index.value_or(affected_index);
    const ScenarioLink& link = scenario_->links[link_index];
    const ScenarioHost& host = scenario_->hosts[link.downstream_host_index];
    if (host.role != HostRole::kClient) continue;
    const size_t content_index = scenario_->objects[host.fetch.object_index].content_index;
    const bool has_path = std::ranges::any_of(scenario_->list_interface_links(link_index), [&](size_t index) {
      return is_link_usable(index) &&
             is_reachable_[content_index][scenario_->links[index].upstream_host_index];
    });
    if (has_path && !has_path_[link_index]) restored_links.push_back(link_index);
    has_path_[link_index] = has_path;
  }
  return restored_links;
}

}  // namespace rankcast::testbed
