// The capacities of a scenario's links over the fault timeline, and each client's maximum flow through them.
#pragma once

#include <functional>
#include <memory>

#include "testbed/faults/fault_state.hpp"
#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

struct Capacity {
  double rate_bps = 0;                  ///< Finite, and after the link's loss.
  Duration end_time = Duration::max();  ///< It holds until then, or until the sweep's interval ends.
};

/// Returns all fault events in time order, including those that the publishes of `record` triggered.
std::vector<FaultEvent> list_fault_events(const Scenario& scenario, const RunRecord& record);

/// What a client gets of an access link or a link between nodes that has TCP flows, and a node of an
/// egress link that it shares with other nodes.
enum class PrivateLinkShare : uint8_t { kAll, kFair };

/// kFilled: a router that holds a whole content is a source of it, like an origin.
enum class RouterCaches : uint8_t { kIgnored, kFilled };

class CacheFills;

class CapacityModel {
 public:
  /// Only the publishes of `record` are used.
  CapacityModel(const Scenario& scenario, const RunRecord& record,
                PrivateLinkShare share = PrivateLinkShare::kAll,
                RouterCaches caches = RouterCaches::kIgnored);
  ~CapacityModel();

  /// Divides the time from 0 into intervals in which no fault, no link between nodes and no source changes.
  /// Calls `advance_to` with the end of each, until it returns false. The getters apply within that interval.
  void sweep_timeline(const std::function<bool(Duration end_time)>& advance_to);

  [[nodiscard]] const Scenario& get_scenario() const { return *scenario_; }
  [[nodiscard]] const FaultState& get_faults() const { return faults_; }

  // The capacities of downlinks, whether or not their ends are usable.
  [[nodiscard]] Capacity get_access_capacity(size_t link_index, Duration time) const;
  [[nodiscard]] Capacity get_shared_capacity(std::optional<size_t> shared_link_index, Duration time) const;

  /// Returns what the add_loss faults deliver to the best client of an egress link. Its capacity includes
  /// that.
  [[nodiscard]] double get_egress_delivery_ratio(std::optional<size_t> shared_link_index) const {
    return shared_link_index ? egress_delivery_ratios_[*shared_link_index] : 1;
  }

  /// Returns the maximum flow from the origins of the client's object, without other clients.
  Capacity compute_client_flow(const ScenarioHost& client, Duration time);

  /// Returns the maximum flow of a content into one origin or router.
  double compute_node_flow_bps(size_t content_index, size_t node_index);

 private:
  class Backbone;

  void update_egress_delivery_ratios();

  const Scenario* scenario_;
  PrivateLinkShare share_;
  FaultState faults_;
  std::vector<FaultEvent> events_;
  std::vector<Duration> publish_times_;         ///< By object.
  std::vector<double> egress_delivery_ratios_;  ///< By shared link.
  std::unique_ptr<CacheFills> cache_fills_;     ///< Null with RouterCaches::kIgnored.
  std::unique_ptr<Backbone> backbone_;
};

}  // namespace rankcast::testbed
