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

struct QueuedLinkOptions {
  /// False leaves the vectors of the load empty. They grow with the run, which is too much for each access
  /// link.
  bool has_load_series = true;

  /// False forbids set_rate_factor(). A FIFO without other traffic then knows a packet's outcome at its
  /// arrival, and passes it on at once, so that a burst stays together.
  bool has_rate_changes = true;
};

/// One physical link: an access link, a shared link, an egress link or a link between nodes.
struct Hop {
  LinkParameters parameters;
  uint64_t seed = 0;
  bool is_egress = false;
  QueuedLinkOptions options;
};

/// The position of one direction of a hop in the routes that cross it.
struct HopPosition {
  size_t depth = 0;  ///< Exceeds that of every hop that sends to it.

  /// Its arrivals are known for this long beyond the time up to which the hosts' packets are known.
  Duration lookahead{};
};

/// The hops of one link, from the upstream host.
using HopRoute = std::vector<uint32_t>;

/// One direction of a route.
struct HopPath {
  std::array<uint32_t, 3> directed_hop_indices{};
  uint8_t hop_count = 0;
  uint8_t delay_index = 0;  ///< The number of hops that precede `delay`.
  Duration delay{};

  /// Returns the directed index of the packet's next hop, or nullopt after the last.
  [[nodiscard]] std::optional<uint32_t> find_next_hop(const LinkPacket& packet) const {
    if (packet.hop_count >= hop_count) return std::nullopt;
    return directed_hop_indices[packet.hop_count];
  }

  /// Call it once when the packet leaves its sender or a hop.
  void add_delay(LinkPacket& packet) const {
    if (packet.hop_count == delay_index) packet.time += delay;
  }
};

struct HopPlan {
  std::vector<Hop> hops;

  /// By link, with at most 3 hops each. A link without hops needs only its LinkModel. A link with hops uses
  /// that model only for its blocks, its MTU and its counters. The routes must not form a cycle.
  std::vector<HopRoute> routes;

  /// By link, if it is not empty: a one-way delay between the egress hop and the other hops.
  std::vector<Duration> route_delays;

  /// A link that is added later has a route of one upstream part, which can be empty, and one downstream
  /// part.
  std::vector<HopRoute> upstream_parts;
  std::vector<HopRoute> downstream_parts;

  [[nodiscard]] bool has_route(size_t link_index) const {
    return link_index < routes.size() && !routes[link_index].empty();
  }

  [[nodiscard]] HopPath make_path(const HopRoute& route, Duration delay, Direction direction) const;

  [[nodiscard]] const DirectionParameters& get_parameters(size_t directed_hop_index) const {
    return hops[directed_hop_index / 2].parameters.get_direction(get_direction(directed_hop_index));
  }
  [[nodiscard]] uint64_t get_seed(size_t directed_hop_index) const {
    return hops[directed_hop_index / 2].seed + (directed_hop_index % 2);
  }

  /// Returns one element per directed hop index.
  [[nodiscard]] std::vector<HopPosition> compute_positions() const;

  /// Returns the least time from the wake-up of a hop at one of `positions` to an arrival at a host.
  [[nodiscard]] Duration compute_min_delivery_delay(const std::vector<HopPosition>& positions) const;
};

}  // namespace rankcast::testbed
