// The failover of a path without progress: it opens more endpoints, and keeps the one that delivers most. See
// journal/client-paths.md and journal/outage-traffic.md.
#pragma once

#include "base/random.hpp"
#include "client/endpoint_table.hpp"

namespace rankcast {

/// Returns 0.5 to 1.5 times `delay`, so that the clients of one router do not act at the same time.
inline Duration add_jitter(Duration delay, Random& random) {
  return (delay / 2) + from_seconds(to_seconds(delay) * random.sample_uniform());
}

/// The most routers that may respond to a path while it races.
enum class RaceLimit : uint8_t { kPathRouterCount, kNone };

class EndpointRace {
 public:
  /// The arguments outlive the object.
  EndpointRace(EndpointTable& table, Random& random) : table_(&table), random_(&random) {}

  /// Starts or continues the race, if an endpoint is left.
  void open_next_endpoints(TimePoint now, RaceLimit limit);

  /// Starts a race with the target of a redirect.
  void replace_endpoint(TimePoint now, const Endpoint& endpoint, const Endpoint& replacement);

  /// Ends the race if an endpoint has delivered since the last one was opened. An endpoint that has needed
  /// more than `max_response_time` had failed too.
  void try_to_finish(TimePoint now, Duration max_response_time);

  [[nodiscard]] bool is_running() const { return table_->find_endpoint(EndpointState::kRacing) != nullptr; }

  /// Returns when the last UDP endpoint was opened.
  [[nodiscard]] TimePoint get_open_time() const { return open_time_; }

 private:
  /// Closes the responding routers that have had their turn, until one more is within kMaxPathRouterCount.
  /// Returns false if it is not.
  bool make_room(TimePoint now);

  /// Returns one endpoint of each router that is not quarantined and has a session, the oldest first.
  [[nodiscard]] std::vector<const Endpoint*> list_responding_routers() const;

  /// Returns TimePoint::min() unless the endpoint has had a turn in a race that replaces routers.
  [[nodiscard]] TimePoint get_attempt_time(const Endpoint& endpoint) const;
  [[nodiscard]] bool may_race(TimePoint now, const Endpoint& endpoint) const;
  [[nodiscard]] bool is_udp_responding(const Endpoint& endpoint) const;

  /// Returns whether the last progress was recent and over UDP, and no responding UDP session is impaired.
  [[nodiscard]] bool is_outage_likely(TimePoint now) const;

  /// Keeps at most one TCP connection pending, until UDP has a new session.
  void connect_during_outage(TimePoint now);

  EndpointTable* table_;
  Random* random_;
  TimePoint open_time_;
  TimePoint connect_deadline_;        ///< Of the endpoint that connect_during_outage() has opened last.
  bool has_replaced_router_ = false;  ///< In this race.
};

}  // namespace rankcast
