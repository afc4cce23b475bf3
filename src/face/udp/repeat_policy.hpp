// Decides how often a session repeats a Control packet whose loss no later traffic would repair. A loss burst
// lasts a number of packets, so only further packets end it. journal/small-fetches.md has the measurements.
#pragma once

#include <cstdint>
#include <optional>

#include "face/rtt_estimator.hpp"

namespace rankcast {

class RepeatPolicy {
 public:
  enum class SessionKind : uint8_t {
    kNewClient,          ///< Has a budget of repeats for as long as a small fetch takes.
    kReconnectedClient,  ///< Has none, because all clients of a restarted router reconnect at once.
    kPeer,               ///< Outlives many fetches, so time refills its budget.
  };

  RepeatPolicy(TimePoint now, SessionKind kind);

  /// Starts a series with the next packet.
  void start_series() { sent_count_ = 0; }
  void stop_series() {
    sent_count_.reset();
    is_repeating_feedback_ = false;
  }

  /// Gives a client's session the budget of a new one.
  void begin_fetch(TimePoint now);

  /// Records the loss of any packet in either direction.
  void record_loss(TimePoint now) { loss_time_ = now; }

  /// `attempt_count` is the number of earlier timeouts since the last reply.
  void record_timeout(TimePoint now, int attempt_count);

  /// Call it before each Control packet. `data_packet_count` is the session's total in both directions.
  void begin_packet(TimePoint now, uint64_t data_packet_count);

  /// Call it after begin_packet() if the packet grants credit to an active sender. May start a series.
  void record_feedback(TimePoint now);

  /// Returns how many bytes of earlier chunks the packet repeats.
  [[nodiscard]] size_t get_extra_copy_bytes(TimePoint now) const;

  /// Returns when to send the next packet of the series, or kNoDeadline. `uplink_packet_time` is 0 if it is
  /// unknown. `is_reply_pending` says that the neighbor has not confirmed the packet's content.
  TimePoint finish_packet(TimePoint now, const RttEstimator& rtt, Duration uplink_packet_time,
                          bool is_reply_pending);

  /// Repeats and replies wait for this time, so that they cannot fill a slow link.
  [[nodiscard]] TimePoint get_link_idle_time() const { return link_idle_time_; }
  [[nodiscard]] bool is_in_series() const { return sent_count_.has_value(); }
  [[nodiscard]] bool is_repeating_feedback() const { return is_repeating_feedback_; }
  [[nodiscard]] bool has_budget() const { return budget_packets_ >= 1; }

 private:
  [[nodiscard]] bool has_recent_loss(TimePoint now) const;

  SessionKind kind_;
  std::optional<int> sent_count_;  // Of the current series.
  bool is_repeating_feedback_ = false;
  TimePoint loss_time_ = TimePoint::min();
  TimePoint link_idle_time_;
  double budget_packets_;
  TimePoint refill_time_;
  TimePoint budget_expiry_time_;
  uint64_t data_packet_count_ = 0;
  uint64_t new_data_packet_count_ = 0;  // Since the previous Control packet.
};

}  // namespace rankcast
