// One direction of a modelled connection: retransmission by time, as in RACK, and a rate that follows the
// highest recent delivery rate, as in BBR.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>

#include "base/time.hpp"
#include "testbed/tcp_model/segment.hpp"

namespace rankcast::testbed {

class SegmentSender {
 public:
  /// Assigns the sequence number.
  void queue_fragment(Segment fragment);
  void handle_ack(TimePoint now, const Segment& ack);

  /// Returns the next fragment that is due, or nullptr. It is valid until the next call.
  const Segment* take_fragment(TimePoint now);

  [[nodiscard]] TimePoint get_deadline() const { return std::min(get_send_time(), get_loss_time()); }
  [[nodiscard]] size_t get_unsent_bytes() const { return unsent_bytes_; }

 private:
  struct Transmission {
    uint32_t sequence_number = 0;
    size_t size_bytes = 0;
    TimePoint send_time;
    // The sender's state at `send_time`.
    uint64_t delivered_bytes = 0;
    TimePoint delivery_time;
    TimePoint delivered_send_time;
    bool is_application_limited = false;
  };

  const Segment* take_unsent_fragment(TimePoint now);
  const Segment* transmit_fragment(TimePoint now, Segment& fragment);
  void handle_delivery(TimePoint now, const Transmission& transmission);
  [[nodiscard]] double get_bytes_per_second() const;
  [[nodiscard]] double get_pacing_gain() const;
  [[nodiscard]] TimePoint get_send_time() const;
  [[nodiscard]] TimePoint get_loss_time() const;

  std::deque<Segment> unsent_fragments_;
  std::map<uint32_t, Segment> unacknowledged_fragments_;  ///< By sequence number.
  std::set<uint32_t> lost_sequence_numbers_;
  std::map<uint32_t, Transmission> transmissions_;  ///< In flight, by packet number.
  uint32_t next_sequence_number_ = 0;
  uint32_t next_packet_number_ = 0;
  uint32_t highest_acknowledged_number_ = 0;
  size_t unsent_bytes_ = 0;
  size_t in_flight_bytes_ = 0;
  int timeout_count_ = 0;
  TimePoint pacing_time_;
  TimePoint last_send_time_;

  Duration latest_rtt_ = 500ms;
  Duration min_rtt_ = Duration::max();
  uint64_t delivered_bytes_ = 0;
  TimePoint delivery_time_;
  TimePoint delivered_send_time_;
  uint64_t round_end_bytes_ = 0;
  uint64_t application_limit_end_bytes_ = 0;
  size_t round_count_ = 0;
  std::array<double, 10> round_rates_{};  ///< Bytes per second.
  double startup_rate_ = 0;
  int constant_round_count_ = 0;  ///< Rounds in which `startup_rate_` has not grown.
};

}  // namespace rankcast::testbed
