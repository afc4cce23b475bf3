#include "testbed/link/hop_plan.hpp"

#include <algorithm>
#include <utility>

#include "base/result.hpp"

namespace rankcast::testbed {
namespace {

/// A hop has run ahead by its lookahead, so a change of its rate takes effect at most this late.
constexpr Duration kMaxLookahead = 5ms;

HopPosition combine_positions(const HopPosition& position, const HopPosition& other) {
  return {std::max(position.depth, other.depth), std::min(position.lookahead, other.lookahead)};
}

/// Moves each hop behind the hops that send to it.
class PositionSolver {
 public:
  explicit PositionSolver(const HopPlan& plan)
      : plan_(&plan), positions_(2 * plan.hops.size(), {.lookahead = kMaxLookahead}) {}

  std::vector<HopPosition> compute_positions() && {
    while (std::exchange(has_changed_, false)) {
      for (const Direction direction : kDirections) apply_routes(plan_->routes, direction, {});
      apply_routes(plan_->downstream_parts, Direction::kDownlink,
                   apply_routes(plan_->upstream_parts, Direction::kDownlink, {}));
      apply_routes(plan_->upstream_parts, Direction::kUplink,
                   apply_routes(plan_->downstream_parts, Direction::kUplink, {}));
    }
    return std::move(positions_);
  }

 private:
  /// `first_bound` applies to the first hop of each route. Returns the bound for a hop that follows them all.
  HopPosition apply_routes(const std::vector<HopRoute>& routes, Direction direction,
                           HopPosition first_bound) {
    HopPosition next_bound{.lookahead = kMaxLookahead};
    for (const HopRoute& route : routes) {
      const HopPath path = plan_->make_path(route, {}, direction);
      HopPosition bound = first_bound;
      for (const uint32_t index : std::span(path.directed_hop_indices).first(path.hop_count)) {
        HopPosition& position = positions_[index];
        has_changed_ = has_changed_ || bound.depth > position.depth || bound.lookahead < position.lookahead;
        position = combine_positions(position, bound);
        bound = {position.depth + 1, position.lookahead + plan_->get_parameters(index).get_min_delay()};
      }
      next_bound = combine_positions(next_bound, bound);
    }
    return next_bound;
  }

  const HopPlan* plan_;
  std::vector<HopPosition> positions_;
  bool has_changed_ = true;
};

}  // namespace

HopPath HopPlan::make_path(const HopRoute& route, Duration delay, Direction direction) const {
  HopPath path{.hop_count = static_cast<uint8_t>(route.size()), .delay = delay};
  RANKCAST_ASSERT(route.size() <= path.directed_hop_indices.size());
  const bool is_downlink = direction == Direction::kDownlink;
  for (size_t index = 0; index < route.size(); ++index) {
    path.directed_hop_indices[index] =
        get_directed_index(route[is_downlink ? index : route.size() - 1 - index], direction);
  }
  const size_t egress_count = !route.empty() && hops[route.front()].is_egress ? 1 : 0;
  path.delay_index = static_cast<uint8_t>(is_downlink ? egress_count : route.size() - egress_count);
  return path;
}

std::vector<HopPosition> HopPlan::compute_positions() const {
  return PositionSolver(*this).compute_positions();
}

Duration HopPlan::compute_min_delivery_delay(const std::vector<HopPosition>& positions) const {
  Duration min_delay = Duration::max();
  const auto add_last_hops = [&](const std::vector<HopRoute>& hop_routes, Direction direction) {
    for (const HopRoute& route : hop_routes) {
      if (route.empty()) continue;
      const uint32_t index =
          get_directed_index(direction == Direction::kDownlink ? route.back() : route.front(), direction);
      min_delay = std::min(min_delay, positions[index].lookahead + get_parameters(index).get_min_delay());
    }
  };
  for (const Direction direction : kDirections) add_last_hops(routes, direction);
  add_last_hops(upstream_parts, Direction::kUplink);
  if (std::ranges::any_of(upstream_parts, &HopRoute::empty))
    add_last_hops(downstream_parts, Direction::kUplink);
  return min_delay;
}

}  // namespace rankcast::testbed
