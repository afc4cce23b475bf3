// When each router can hold a whole content: it fills at its maximum flow from the content's first request.
#pragma once

#include "testbed/report/capacity_model.hpp"

namespace rankcast::testbed {

/// Follows the intervals of CapacityModel::sweep_timeline().
class CacheFills {
 public:
  /// `publish_times` is indexed by object.
  CacheFills(const Scenario& scenario, std::span<const Duration> publish_times);

  /// Returns the host indices of the routers that hold all requested objects of the content.
  [[nodiscard]] std::vector<size_t> list_holders(size_t content_index) const;

  /// Returns when the next caches are full, at the flows of `capacities`.
  Duration start_interval(CapacityModel& capacities);

  /// Returns whether a cache has become full.
  bool finish_interval(Duration end_time);
  void clear_crashed_caches(const FaultState& faults);

 private:
  /// One content at one router whose cache can hold it.
  struct Fill {
    size_t content_index = 0;
    size_t router_index = 0;
    Duration start_time{};
    double size_bits = 0;
    double missing_bits = 0;
    double rate_bps = 0;
  };

  std::vector<Fill> fills_;
  Duration time_{};
};

}  // namespace rankcast::testbed
