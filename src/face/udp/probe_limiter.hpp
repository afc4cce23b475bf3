// Keeps the packets that a client sends while no Data arrives (probes, retransmissions, repeats and Hellos,
// on all faces together) to the rate at which it sends feedback while Data arrives. Consoles lose a router
// all at once, so anything more would load the network most when it has just failed. See
// journal/outage-traffic.md.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace rankcast {

/// What one face has received since it last sent a packet.
struct FaceInput {
  uint64_t data_packet_count = 0;
  bool has_challenge = false;
  TimePoint restart_end_time;  ///< Until then, the face's session is starting up in place of a lost one.
};

class ProbeLimiter {
 public:
  /// Returns the input of a face whose session starts now.
  [[nodiscard]] FaceInput make_initial_input(TimePoint now) const;

  /// Returns when the face may send.
  [[nodiscard]] TimePoint get_send_time(TimePoint now, const FaceInput& input) const;

  /// Records at least one packet that the face has sent, and clears its input.
  void count_packets(TimePoint now, FaceInput& input, int64_t packet_count);

  /// Returns whether Data has flowed for long enough to give a rate. Until then there is no limit.
  [[nodiscard]] bool has_steady_rate() const { return packet_interval_ > 0s; }

  /// Excludes the packets of the next count_packets() from the steady rate.
  void mark_repeat() { is_repeat_ = true; }

 private:
  void sample_feedback(TimePoint now, int64_t packet_count);

  Duration packet_interval_{};
  TimePoint send_time_ = TimePoint::min();
  TimePoint feedback_time_;
  Duration sample_duration_{};
  int64_t sample_packet_count_ = 0;
  bool is_repeat_ = false;
};

}  // namespace rankcast
