// Moves a path from a router whose port is full to one that serves it earlier. It acts on what the routers
// report, so it needs no goodput, and works while the path waits for its turn. See journal/overflow.md.
#pragma once

#include "base/random.hpp"
#include "client/round_meter.hpp"

namespace rankcast {

class EndpointMover {
 public:
  /// The arguments outlive the object.
  EndpointMover(EndpointTable& table, RoundMeter& meter, Random& random)
      : table_(&table), meter_(&meter), random_(&random) {}

  /// Returns whether a move away from `sender` would gain enough, with a probability that grows with the
  /// gain.
  [[nodiscard]] bool accepts_offer(TimePoint now, const Endpoint& sender, double remaining_time_s);

  /// Opens `target`, which replaces `source` if it serves the path earlier or faster.
  void follow_offer(TimePoint now, const Endpoint& source, const Endpoint& target);

  /// Call it after EndpointTable::measure_faces(). Returns whether the path moves or waits, so that its
  /// goodput says nothing about its endpoints.
  bool update_move(TimePoint now, double rate_limit_pps);

  [[nodiscard]] bool is_waiting(const Endpoint& endpoint) const;

 private:
  void start_move(TimePoint now, const Endpoint& source, const Endpoint& target);

  /// Returns whether `candidate` should replace `source`, or nullopt if that is not known yet.
  std::optional<bool> judge_candidate(TimePoint now, const Endpoint& source, const Endpoint& candidate);
  void update_candidate(TimePoint now, const Endpoint& candidate, double rate_limit_pps);

  /// Closes them if a near router works, and has found that its port is not the bottleneck.
  void leave_remote_endpoints(TimePoint now);

  /// Returns whether all open endpoints are listed and equally good. Such routers may make no offers, and
  /// their ports stay full if their consoles wait at two of them.
  [[nodiscard]] bool may_wait_at_all() const;

  /// Unless may_wait_at_all(), leaves the waiting endpoint with the earliest turn open, or none if another
  /// endpoint delivers.
  void close_waiting_endpoints(TimePoint now);

  /// Asks a router that makes no offers, or one that replaces a draining router, for its turn.
  void query_other_router(TimePoint now, const Endpoint& current);
  [[nodiscard]] TimePoint get_start_time(const Endpoint& endpoint) const;

  EndpointTable* table_;
  RoundMeter* meter_;
  Random* random_;
  NetworkPath source_path_;       ///< Of the endpoint that the candidate replaces.
  double served_pps_ = INFINITY;  ///< The latest goodput outside a move or a wait.
  bool is_offered_ = false;       ///< The router that the candidate replaces has compared their loads.
  std::optional<TimePoint> query_time_;

  // Behind a full aggregation link, trials cause traffic between regions and gain nothing.
  int failed_trial_count_ = 0;
  TimePoint trial_retry_time_ = TimePoint::min();
};

}  // namespace rankcast
