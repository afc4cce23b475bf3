// Decides when the TCP endpoints of a path's routers take part in the router selection. TCP takes more than a
// fair share of a shared link, so its goodput counts only with evidence that UDP is impaired. See
// journal/tcp-transport.md.
#pragma once

#include "client/router_set.hpp"
#include "client/trial_schedule.hpp"

namespace rankcast {

class TcpFallback {
 public:
  /// `routers` outlives the object.
  TcpFallback(RouterSet& routers, uint64_t seed);

  /// Returns whether a path without progress may open `candidate`.
  [[nodiscard]] bool allows_failover(TimePoint now, const Candidate& candidate) const;

  /// During a likely outage, a path connects to one router at a time, until UDP has a new session. Removes
  /// the other TCP endpoints from the failover's `candidates`, and closes a timed-out or obsolete attempt.
  void limit_connection_attempts(TimePoint now, std::vector<Candidate*>& candidates, Random& random);

  /// Returns whether a path with progress may try `candidate`.
  [[nodiscard]] bool allows_trial(TimePoint now, const Candidate& candidate) const;

  /// Call it for each window outside a trial. If UDP has seemed throttled for long enough, returns a TCP
  /// endpoint to probe.
  Candidate* select_probe(Duration window_duration, double peak_goodput_pps);
  void start_probe(Candidate& endpoint, double baseline_pps);

  /// Call it for each window of a probe. The rate of `endpoint` grows for as long as it adds to the path's
  /// goodput instead of displacing UDP. Returns nullopt while the probe continues.
  std::optional<TrialResult> update_probe(TimePoint now, Candidate& endpoint, Duration window_duration,
                                          double goodput_pps);

  /// Closes the TCP endpoints if a UDP endpoint has delivered in this window. Returns whether it did.
  bool return_to_udp(TimePoint now);

 private:
  struct Probe {
    double baseline_pps = 0;
    double score = 0;  ///< The added goodput minus half of TCP's, in baselines, summed over the windows.
    int window_count = 0;
  };

  [[nodiscard]] bool is_in_use() const;
  [[nodiscard]] bool is_udp_responding(const Candidate& candidate) const;

  /// Returns whether the last progress was recent and over UDP, and no responding UDP session is impaired.
  [[nodiscard]] bool is_outage_likely(TimePoint now) const;
  void close_endpoints(TimePoint now, TransportProtocol protocol);

  RouterSet* routers_;
  double weak_evidence_scale_;
  TimePoint connect_deadline_;  ///< Of the endpoint that limit_connection_attempts() has selected last.
  Duration throttled_time_{};
  int probe_count_ = 0;  ///< Since the last one that was kept.
  Probe probe_;
  TimePoint udp_retry_time_;
  int kept_probe_count_ = 0;
};

}  // namespace rankcast
