#include "forwarder/demand_filter.hpp"

#include "content/layout.hpp"
#include "forwarder/worker_channels.hpp"

namespace rankcast {
namespace {

constexpr Duration kConvergingRetryDelay = 50ms;

}  // namespace

std::optional<Nack> DemandFilter::check_route(TimePoint now, const Demand& demand,
                                              const std::optional<Route>& route) {
  const WaitLevel level = demand.get_level();
  const bool can_detour =
      level.detour_budget > 0 && (demand.is_detour() || !context_->get_detour_faces().empty());
  if (!route || (route->next_hops.empty() && !can_detour)) return make_no_route_nack(now);
  // Merging hides a cycle from its routers, so each would wait for the next forever.
  const bool can_wait = consumer_->can_wait_for(demand.interest.key, level);
  if (level.detour_budget == 0 && (route->distance >= level.distance || !can_wait)) {
    ++not_closer_drops_;
    return Nack{NackReason::kNotCloser, kConvergingRetryDelay};
  }
  if (can_wait) return std::nullopt;
  ++detour_conflict_drops_;
  return Nack{NackReason::kUnavailable, kConvergingRetryDelay};
}

std::optional<Nack> DemandFilter::check_index(const Demand& demand, const Manifest& manifest) {
  if (demand.interest.key.index < ContentLayout(manifest.size_bytes).get_generation_count())
    return std::nullopt;
  ++invalid_drops_;
  return Nack{.reason = NackReason::kInvalid};
}

std::optional<Nack> DemandFilter::check_quotas(const Demand& demand) {
  if (!demand.client_address) return std::nullopt;
  if (pit_->get_demand_count(demand.id.face) >= limits_.max_demands_per_client_face) {
    ++face_limit_drops_;
    return kOverloadNack;
  }
  if (pit_->get_demand_count(*demand.client_address) < limits_.max_demands_per_address) return std::nullopt;
  ++address_limit_drops_;
  return kOverloadNack;
}

std::optional<DemandId> DemandFilter::select_overflow_victim(const Demand& demand) {
  if (pit_->get_demand_count() < limits_.max_demands) return std::nullopt;
  ++pit_limit_drops_;
  const DemandId heaviest = pit_->find_heaviest_demand();
  return pit_->get_demand_count(heaviest.face) > pit_->get_demand_count(demand.id.face) + 1 ? heaviest
                                                                                            : demand.id;
}

Nack DemandFilter::make_rejection(TimePoint now, const Demand& demand, const Route& route,
                                  NackReason reason) {
  // "No route" covers the content, so it would end a neighbor's search for the generations that are cached.
  const bool can_supply_others =
      reason == NackReason::kUnavailable || context_->has_content(demand.interest.key.content_id);
  if (route.next_hops.empty() && !(demand.is_detour() && can_supply_others)) return make_no_route_nack(now);
  ++upstream_rejection_drops_;
  return {NackReason::kUnavailable, kNoRouteRetryDelay};
}

Nack DemandFilter::make_no_route_nack(TimePoint now) {
  ++no_route_drops_;
  return {NackReason::kNoRoute, now < convergence_end_time_ ? kConvergingRetryDelay : kNoRouteRetryDelay};
}

void DemandFilter::collect_metrics(MetricList& metrics) const {
  metrics.add_drop_counter("no_route", no_route_drops_);
  metrics.add_drop_counter("not_closer", not_closer_drops_);
  metrics.add_drop_counter("detour_conflict", detour_conflict_drops_);
  metrics.add_drop_counter("invalid_generation", invalid_drops_);
  metrics.add_drop_counter("upstream_rejected", upstream_rejection_drops_);
  metrics.add_drop_counter("face_miss_limit", face_limit_drops_);
  metrics.add_drop_counter("address_miss_limit", address_limit_drops_);
  metrics.add_drop_counter("pit_limit", pit_limit_drops_);
}

}  // namespace rankcast
