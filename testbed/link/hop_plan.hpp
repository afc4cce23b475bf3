// Which QueuedLinks the packets between two hosts cross. Both back ends follow one plan.
#pragma once

#include <optional>

#include "testbed/link/link_packet.hpp"
#include "testbed/link/link_parameters.hpp"

namespace rankcast::testbed {

/// Numbers the directions of links, or of hops. The reverse direction has the lowest bit inverted.
constexpr uint32_t get_directed_index(size_t index, Direction direction) {
  return static_cast<uint32_t>((2 * index) + static_cast<size_t>(direction));
}
constexpr Direction get_direction(size_t directed_index) {
  return static_cast<Direction>(directed_index % 2);
}

/// One physical link: an access link, a shared link, an egress link or a link between nodes.
struct Hop {
  LinkParameters parameters;
  uint64_t seed = 0;
};

/// The position of one direction of a hop in the routes that cross it.
struct HopPosition {
  size_t depth = 0;  ///< Exceeds that of every hop that sends to it.

  /// Its arrivals are known for this long beyond the time up to which the hosts' packets are known.
  Duration lookahead{};
};

struct HopPlan {
  std::vector<Hop> hops;

  /// By link: its hops, from the upstream host. A link without hops needs only its LinkModel. A link with
  /// hops uses that model only for its blocks, its MTU and its counters. The routes must not form a cycle.
  std::vector<std::vector<uint32_t>> routes;

  [[nodiscard]] bool has_route(size_t link_index) const {
    return link_index < routes.size() && !routes[link_index].empty();
  }

  /// Returns the directed index of the packet's next hop, or nullopt after the last. `packet.flow_id` is the
  /// directed index of its link.
  [[nodiscard]] std::optional<uint32_t> find_next_hop(const LinkPacket& packet) const;

  [[nodiscard]] const DirectionParameters& get_parameters(size_t directed_hop_index) const {
    return hops[directed_hop_index / 2].parameters.get_direction(get_direction(directed_hop_index));
  }
  [[nodiscard]] uint64_t get_seed(size_t directed_hop_index) const {
    return hops[directed_hop_index / 2].seed + (directed_hop_index % 2);
  }

  /// Returns one element per directed hop index.
  [[nodiscard]] std::vector<HopPosition> compute_positions() const;
};

}  // namespace rankcast::testbed
