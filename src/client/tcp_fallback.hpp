// Decides when the TCP endpoints of a path's routers take part in the router selection. TCP takes more than a
// fair share of a shared link, so its goodput counts only with evidence that UDP is impaired. See
// journal/tcp-transport.md.
#pragma once

#include <variant>

#include "client/throttling_probes.hpp"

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

  /// Call it for each window outside a trial. Returns an endpoint of the other transport if its probe is due.
  Candidate* select_probe(Duration window_duration, double peak_goodput_pps);
  void start_probe(Candidate& endpoint, double baseline_pps);

  /// Call it for each window of a probe. Returns nullopt, or closes the losing transport and returns the
  /// result.
  std::optional<TrialResult> update_probe(TimePoint now, Candidate& endpoint, Duration window_duration,
                                          double goodput_pps);

  /// Closes the TCP endpoints if a UDP endpoint has delivered in this window. Returns whether it did.
  bool return_to_udp(TimePoint now);

 private:
  /// The state of a path that uses TCP because UDP is throttled.
  struct Throttling {
    double udp_pps = 0;
    Duration min_probe_interval{};
    Duration probe_delay{};  ///< Until the next UDP probe.
  };

  [[nodiscard]] bool is_in_use() const;
  [[nodiscard]] bool is_udp_responding(const Candidate& candidate) const;

  /// Returns whether the last progress was recent and over UDP, and no responding UDP session is impaired.
  [[nodiscard]] bool is_outage_likely(TimePoint now) const;
  void close_endpoints(TimePoint now, TransportProtocol protocol);

  RouterSet* routers_;
  Random random_;
  ThrottlingEvidence evidence_;
  ThrottlingEvidence::Window udp_window_;  ///< The last one outside a trial.
  TimePoint connect_deadline_;  ///< Of the endpoint that limit_connection_attempts() has selected last.
  std::variant<std::monostate, TcpProbe, UdpProbe> probe_;
  std::optional<Throttling> throttling_;
  int fallback_count_ = 0;  ///< The TCP probes that were kept.
};

}  // namespace rankcast
