#include "testbed/link/hop_plan.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

/// A hop has run ahead by its lookahead, so a change of its rate takes effect at most this late.
constexpr Duration kMaxLookahead = 5ms;

}  // namespace

std::optional<uint32_t> HopPlan::find_next_hop(const LinkPacket& packet) const {
  const std::vector<uint32_t>& route = routes[packet.flow_id / 2];
  if (packet.hop_count >= route.size()) return std::nullopt;
  const Direction direction = get_direction(packet.flow_id);
  const size_t index =
      direction == Direction::kDownlink ? packet.hop_count : route.size() - 1 - packet.hop_count;
  return get_directed_index(route[index], direction);
}

std::vector<HopPosition> HopPlan::compute_positions() const {
  std::vector<HopPosition> positions(2 * hops.size(), {.lookahead = kMaxLookahead});
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (uint32_t flow_id = 0; flow_id < 2 * routes.size(); ++flow_id) {
      HopPosition bound;
      for (LinkPacket packet{.flow_id = flow_id}; const auto index = find_next_hop(packet);
           ++packet.hop_count) {
        HopPosition& position = positions[*index];
        has_changed = has_changed || bound.depth > position.depth || bound.lookahead < position.lookahead;
        position = {std::max(position.depth, bound.depth), std::min(position.lookahead, bound.lookahead)};
        bound = {position.depth + 1, position.lookahead + get_parameters(*index).get_min_delay()};
      }
    }
  }
  return positions;
}

}  // namespace rankcast::testbed
