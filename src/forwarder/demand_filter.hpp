// Decides whether a demand may wait in the PIT. Each method counts the drop if it returns a Nack.
#pragma once

#include "consumer/consumer.hpp"
#include "forwarder/router_context.hpp"

namespace rankcast {

/// A route that is missing this soon after a start or a route change is likely to appear within a round trip.
inline constexpr Duration kConvergenceTime = 1s;

class DemandFilter {
 public:
  DemandFilter(const PitLimits& limits, const Pit& pit, const RouterContext& context,
               const Consumer& consumer)
      : limits_(limits), pit_(&pit), context_(&context), consumer_(&consumer) {}

  void record_route_change(TimePoint now) { convergence_end_time_ = now + kConvergenceTime; }

  /// Checks that the router can fetch for the demand without waiting in a cycle. `route` is nullopt if the
  /// content has no manifest.
  std::optional<Nack> check_route(TimePoint now, const Demand& demand, const std::optional<Route>& route);
  std::optional<Nack> check_index(const Demand& demand, const Manifest& manifest);

  /// Checks the limits of the demand's face and address.
  std::optional<Nack> check_quotas(const Demand& demand);

  /// Returns the demand to reject if the PIT is full: `demand`, or one of a face that has more.
  std::optional<DemandId> select_overflow_victim(const Demand& demand);

  /// Returns the answer to a demand whose generation every neighbor has rejected, one of them with `reason`.
  Nack make_rejection(TimePoint now, const Demand& demand, const Route& route, NackReason reason);
  void collect_metrics(MetricList& metrics) const;

 private:
  Nack make_no_route_nack(TimePoint now);

  PitLimits limits_;
  const Pit* pit_;
  const RouterContext* context_;
  const Consumer* consumer_;
  TimePoint convergence_end_time_;
  uint64_t no_route_drops_ = 0;
  uint64_t not_closer_drops_ = 0;
  uint64_t detour_conflict_drops_ = 0;
  uint64_t invalid_drops_ = 0;
  uint64_t upstream_rejection_drops_ = 0;
  uint64_t face_limit_drops_ = 0;
  uint64_t address_limit_drops_ = 0;
  uint64_t pit_limit_drops_ = 0;
};

}  // namespace rankcast
