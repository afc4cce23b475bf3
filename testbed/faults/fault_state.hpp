// The fault timeline, and which hosts, links and paths are usable at each point of it.
#pragma once

#include <map>

#include "testbed/link/hop_plan.hpp"
#include "testbed/link/link.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

struct FaultEvent {
  Duration time{};
  size_t fault_index = 0;
  bool is_revert = false;
};

/// Returns the events of the faults with `at_s`, in time order.
std::vector<FaultEvent> list_fault_events(const Scenario& scenario);

/// Returns the events that the acknowledgement of a content at `publish_time` triggers, in time order.
std::vector<FaultEvent> list_fault_events(const Scenario& scenario, size_t content_index,
                                          Duration publish_time);

/// Returns the index of the link, or of its primary link, in the ScenarioHost::link_indices of its downstream
/// host.
size_t get_interface_index(const Scenario& scenario, size_t link_index);

/// Applies or reverts a fault that blocks a link, or changes its MTU or its loss. `parameters` are the link's
/// own.
void apply_fault_to_model(const Fault& fault, bool is_active, const DirectionParameters& parameters,
                          LinkModel& model);

/// Overlapping faults combine: a host recovers when the last one is reverted, or at a `start`.
struct HostState {
  bool is_crashed = false;
  bool is_paused = false;
  bool is_cancelled = false;
  double corruption_probability = 0;
  Duration clock_step{};  ///< The sum of the active step_clock faults.
  std::vector<const Fault*> active_faults;

  void apply_fault(const Fault& fault, bool is_active);
};

class FaultState {
 public:
  /// `scenario` must outlive the state.
  explicit FaultState(const Scenario& scenario);

  void apply_event(const FaultEvent& event);

  /// Returns the indexes of the links of the clients' interfaces that have a path to an origin through any of
  /// their routers, and had none at the last call.
  /// Call it after the last event of each instant: a path that another event cuts at once is not restored.
  std::vector<size_t> take_restored_links();

  [[nodiscard]] const HostState& get_host_state(size_t host_index) const { return hosts_[host_index]; }

  /// Returns whether the host is neither crashed, paused nor corrupting.
  [[nodiscard]] bool is_host_usable(size_t host_index) const;

  /// Returns whether both directions are up and both ends are usable.
  [[nodiscard]] bool is_link_usable(size_t link_index) const;

  // The products of the multipliers of the active set_rate faults.
  [[nodiscard]] double get_link_rate_factor(size_t link_index) const;
  [[nodiscard]] double get_shared_link_rate_factor(size_t shared_link_index) const;

  /// Returns the fraction of the downlink's packets that the active add_loss faults deliver.
  [[nodiscard]] double get_downlink_delivery_ratio(size_t link_index) const;

  /// Returns the hops of `plan` whose rate `fault` changes, with their current factors.
  [[nodiscard]] std::vector<std::pair<size_t, double>> list_hop_rate_factors(const Fault& fault,
                                                                             const HopPlan& plan) const;

  /// Changes with every event that affects an origin, a router or a link between them.
  [[nodiscard]] uint64_t get_backbone_version() const { return backbone_version_; }

  /// Returns the number of origins and routers, which are the first hosts.
  [[nodiscard]] size_t get_node_count() const { return backbone_links_.size(); }

  /// Returns, for each origin and router, whether it has a usable path from one of the origins.
  [[nodiscard]] std::vector<bool> find_reachable_nodes(const std::vector<size_t>& origin_indices) const;

 private:
  void update_hosts_and_links(const Fault& fault, bool is_active);

  /// Appends the links of each node whose reachability has changed to `affected_links_`.
  void update_reachability();

  const Scenario* scenario_;
  std::vector<HostState> hosts_;
  std::vector<int> block_counts_;                    ///< By link.
  std::vector<bool> has_path_;                       ///< By link.
  std::vector<std::vector<size_t>> backbone_links_;  ///< By node.
  std::vector<std::vector<bool>> is_reachable_;      ///< By content and node.
  std::vector<size_t> affected_links_;               ///< Since the last take_restored_links().
  std::multimap<size_t, const Fault*> link_rate_faults_;
  std::multimap<size_t, const Fault*> shared_link_rate_faults_;
  std::multimap<size_t, const Fault*> downlink_loss_faults_;
  uint64_t backbone_version_ = 0;
};

}  // namespace rankcast::testbed
