// The decisions in which the consumers of clients and routers differ. The tables hold the state, the other
// parts of the consumer apply the rules, and the strategy selects the neighbors.
#pragma once

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class ForwardingStrategy {
 public:
  virtual ~ForwardingStrategy() = default;

  /// Returns the neighbors that may supply the generation now.
  virtual HopList select_hops(TimePoint now, const GenerationFetch& fetch) = 0;

  /// Returns a quarantined hop that should supply the next generation of the content instead of `hops`, or
  /// nullptr. It supplies all slices, so a wrong one wastes none of another hop.
  virtual NextHop* find_retry_hop(TimePoint now, ContentFetch& content, HopSpan hops) = 0;

  /// Returns a neighbor with an idle link that has announced the unstarted generation as cached, or nullptr.
  virtual NextHop* find_caching_hop(TimePoint now, const GenerationFetch& fetch) = 0;

  /// Returns the subset of `hops` that shares a generation from its start.
  virtual HopList select_initial_hops(const GenerationFetch& fetch, HopList hops) = 0;

  /// Returns the subset of `hops` that receives the next Interests of the generation.
  virtual HopList select_sources(const GenerationFetch& fetch, HopList hops) = 0;

  /// Returns the level of an Interest for the generation on the face, or nullopt if none may be sent there.
  virtual std::optional<WaitLevel> find_wait_level(const GenerationFetch& fetch, FaceId face_id) = 0;

  /// Returns the Nack for a generation that no neighbor may be asked for, and no next hop has rejected.
  virtual std::optional<Nack> find_unreachable_nack(TimePoint now, const GenerationFetch& fetch) = 0;

  /// Returns whether a generation that would use `hops` must wait for one of their request windows.
  virtual bool needs_window(ContentFetch& content, HopSpan hops) = 0;

  /// Returns whether the pending generations belong to several requesters. Small objects then go first, and
  /// reassigned demand returns to its queue.
  [[nodiscard]] virtual bool has_competing_requesters() const = 0;

  /// Returns whether the requests of the generation stay at a hop that has become silent.
  virtual bool should_wait_for_silent_hop(TimePoint now, const GenerationFetch& fetch) = 0;

  /// Returns whether spare capacity should fetch more rank than is requested.
  [[nodiscard]] virtual bool should_fill_generations(const ContentFetch& content) const = 0;

  /// Returns the number of consoles on whose behalf Interests with `level` request the content.
  [[nodiscard]] virtual uint16_t get_weight(const ContentFetch& content, WaitLevel level) const = 0;

  /// Runs with each periodic check of the consumer.
  virtual void update_estimates() = 0;
};

}  // namespace rankcast
