// Decides when a client's TCP face has a second connection, on which it receives the packets of
// DelayProbeSender.
#pragma once

#include "base/time.hpp"

namespace rankcast {

class ProbeConnectionPolicy {
 public:
  /// `rate_pps` is the face's present rate.
  void handle_slice(TimePoint now, double rate_pps);
  void handle_probe(TimePoint now);

  [[nodiscard]] bool is_connection_needed(TimePoint now) const { return now < need_end_time_; }

  /// Is false once a connection has failed to deliver a probe.
  [[nodiscard]] bool expects_probes(TimePoint now) const {
    return is_connection_needed(now) && attempt_count_ <= 1;
  }

  /// Returns whether the caller must open a connection, instead of any earlier one.
  bool take_open_request(TimePoint now);

 private:
  TimePoint need_end_time_;
  TimePoint retry_time_;
  int attempt_count_ = 0;  ///< Since the last probe.
};

}  // namespace rankcast
