// Decides which endpoints of one path are open. Without progress, they race. With progress, one cycle
// repeats: a probe adds an endpoint, then a handover moves the demand of the least preferred one to the
// others, and closes it if they replace it. See journal/endpoint-selector.md.
#pragma once

#include <map>

#include "client/endpoint_mover.hpp"
#include "client/endpoint_race.hpp"
#include "client/round_meter.hpp"

namespace rankcast {

/// What the fetch needs from a path.
struct PathDemand {
  double rate_limit_pps = INFINITY;
  double remaining_time_s = 0;  ///< Of the fetch, at the goodput of all its paths.
  bool is_background = false;   ///< A low goodput is then no reason to leave a router.
};

class EndpointSelector {
 public:
  /// `table` outlives the selector.
  EndpointSelector(EndpointTable& table, uint64_t seed) : table_(&table), random_(seed) {}
  EndpointSelector(const EndpointSelector&) = delete;
  EndpointSelector& operator=(const EndpointSelector&) = delete;

  /// Opens more endpoints, because the path has none or makes no progress.
  void fail_over(TimePoint now, RaceLimit limit);

  /// Returns when a failover last opened a UDP endpoint.
  [[nodiscard]] TimePoint get_failover_time() const { return race_.get_open_time(); }

  void handle_referral(TimePoint now, const Endpoint& sender, const Referral& referral);
  void handle_load_notice(TimePoint now, const Endpoint& sender, const LoadNotice& notice,
                          const PathDemand& demand);

  /// Call it after EndpointTable::measure_faces(), while the path makes progress or waits for its turn.
  void update_selection(TimePoint now, const PathDemand& demand);

  /// Moves a path without a transfer from a draining router to one that reaches the origins. Call it while
  /// the path is idle.
  void leave_draining_router(TimePoint now, const EndpointTable::Filter& reaches_origins);

  /// Discards the current round, whose goodput says nothing about the endpoints.
  void restart_round(TimePoint now) { meter_.start_round(now); }

  /// Is infinite unless `endpoint` is probing or leaving, or its router sets a limit.
  [[nodiscard]] double get_rate_limit_pps(const Endpoint& endpoint) const;

  /// Returns the goodput of the other endpoints that the controller of `endpoint` counts as its own.
  [[nodiscard]] double get_coupled_rate_pps(const Endpoint& endpoint) const;

 private:
  /// The open endpoints, by tier.
  using Endpoints = std::vector<const Endpoint*>;

  enum class CloseReason : uint8_t { kUnneeded, kCongested };

  /// The current probe or handover.
  struct Step {
    double reference_pps = 0;  ///< The goodput before it.
    double other_pps = 0;      ///< What the other endpoints have delivered in the previous round.
    int round_count = 0;       ///< In which a probe has delivered, or a handover has made no progress.
    bool follows_probe = false;
  };

  /// Closes the active endpoints that deliver little or lose much, except for the one that delivers most.
  void close_congested_endpoints(TimePoint now);
  void open_drain_candidate(TimePoint now, const Endpoint& current);
  void update_idle_cycle(TimePoint now, const Endpoints& open, const PathDemand& demand);
  const Endpoint* select_probe(TimePoint now, const Endpoints& open);
  const Endpoint* select_fallback_probe(TimePoint now, const Endpoints& open, const PathDemand& demand);

  /// Returns whether the upstreams of the routers limit the path, so that each further router adds its own.
  [[nodiscard]] bool needs_more_uplinks() const;
  Duration sample_first_probe_delay(const Endpoint& fallback);
  void start_probe(TimePoint now, const Endpoint& endpoint);
  void update_probe(TimePoint now, const Endpoints& open, const Endpoint& probed);
  void update_fallback_probe(TimePoint now, const Endpoints& open, const Endpoint& probed);
  void start_handover(TimePoint now, const Endpoints& open, const Endpoint* probed);
  void update_handover(TimePoint now, const Endpoints& open, const Endpoint& leaving);

  /// Returns the goodput that replaces the fallback `leaving` at the end of its handover, or nullopt if only
  /// the whole goodput does.
  [[nodiscard]] std::optional<double> find_fallback_replacement_pps(const Endpoint& preferred,
                                                                    const Endpoint& leaving) const;

  /// Returns whether `fallback` is remote, and the path's router cannot report an overload.
  [[nodiscard]] bool is_probe_for_overload(const Endpoint& fallback) const;

  /// Returns whether `probed` has a much longer queue or a much higher loss than `active`.
  [[nodiscard]] bool is_more_congested(const Endpoint& probed, const Endpoint& active) const;

  /// Returns whether a probe of `tcp` competes with the UDP faces, which a limit on UDP alone would prevent.
  [[nodiscard]] bool shares_bottleneck(const Endpoint& tcp) const;

  /// Returns whether only `draining` drains, and `endpoint` has delivered and shows no fault.
  [[nodiscard]] bool can_replace(const Endpoint& endpoint, const Endpoint& draining) const;

  /// Returns whether no other endpoint has delivered for a round. The slices of such a probe prevent a
  /// failover, so it must not be limited.
  [[nodiscard]] bool is_only_source(const Endpoint& endpoint) const;
  [[nodiscard]] bool has_probe_settled() const;
  void close_endpoint(TimePoint now, const Endpoint& endpoint, CloseReason reason = CloseReason::kUnneeded);
  void schedule_cycle(Duration interval);
  void cancel_cycle(TimePoint now);
  [[nodiscard]] const Round& get_round() const { return meter_.get_last_round(); }

  EndpointTable* table_;
  Random random_;
  EndpointRace race_{*table_, random_};
  RoundMeter meter_{*table_};
  EndpointMover mover_{*table_, meter_, random_};
  Step step_;
  Duration cycle_interval_{};  ///< Doubles with each cycle that gains nothing. Is 0 after a slowdown.
  Duration cycle_delay_{};     ///< Until the next cycle.
  std::map<Endpoint::Tier, TimePoint> fallback_probe_times_;  ///< Of the next probe of each higher tier.
  TimePoint drain_start_time_;  ///< The last time at which the path was not idle at a draining router.
  int tcp_fallback_count_ = 0;
  bool is_fallback_probe_repeated_ = false;
};

}  // namespace rankcast
