// Keeps the packets that a client sends while no Data arrives (probes, retransmissions, repeats and Hellos,
// on all faces together) to the rate at which it sends feedback while Data arrives. Consoles lose a router
// all at once, so anything more would load the network most when it has just failed. See
// journal/outage-traffic.md.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace rankcast {

class ProbeLimiter {
 public:
  /// Records packets of a face that has received Data since its previous packet.
  void count_feedback(TimePoint now, uint64_t packet_count);

  /// Records any other packets.
  void count_probes(TimePoint now, uint64_t packet_count);

  /// Returns when a face that has received nothing since its previous packet may send again.
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }

  /// Returns whether Data has flowed for long enough to give a rate. Until then there is no limit.
  [[nodiscard]] bool has_steady_rate() const { return packet_interval_ > 0s; }

 private:
  Duration packet_interval_{};
  TimePoint send_time_ = TimePoint::min();
  TimePoint feedback_time_;
  Duration sample_duration_{};
  int64_t sample_packet_count_ = 0;
};

}  // namespace rankcast
