// Aggregates Data arrivals into samples of rate, delay and loss.
#pragma once

#include <cmath>
#include <optional>

#include "congestion/congestion_controller.hpp"
#include "congestion/link_rate_estimator.hpp"

namespace rankcast {

/// Fewer bursts cannot tell jitter from a queue.
inline constexpr double kMinJitterBursts = 10;

struct PacketCounts {
  double sent = 0;      ///< From the sequence numbers, so random loss adds no noise to a rate.
  double received = 0;  ///< Can exceed `sent` after reordering.
  double gaps = 0;      ///< Runs of missing packets.
  double marked = 0;    ///< Received with an ECN congestion mark.

  void add_counts(const PacketCounts& counts, double weight = 1);
  void scale_counts(double factor) { add_counts(*this, factor - 1); }
};

/// The measurements of one interval, whose bursts were all sent in one phase. Delays are one-way and include
/// the offset between the clocks. They are those of the first packet of each burst, because the other packets
/// also wait for their own burst.
struct PathSample {
  ProbePhase phase = ProbePhase::kNormal;
  bool includes_pause = false;  ///< A pause can be much of its duration, which then gives no rate.
  PacketCounts counts;
  double burst_count = 0;
  double duration_s = 0;
  double active_duration_s = 0;  ///< Without the time in which the sender was idle.
  double send_duration_s = 0;
  double max_arrival_spacing_s = 0;
  double sender_stall_s = 0;  ///< The longest time by which a sender with queued packets was late.

  double mean_delay_s = 0;
  double min_delay_s = 0;  ///< Jitter and stalls only add delay, so this shows the standing queue.
  double first_delay_s = 0;
  double last_delay_s = 0;
  double max_delay_step_s = 0;  ///< The largest increase from one burst to the next.

  [[nodiscard]] bool was_sender_idle() const { return active_duration_s < 0.9 * duration_s; }

  /// Requires an active duration above 0.
  [[nodiscard]] double get_active_rate_pps() const { return counts.sent / active_duration_s; }

  /// Returns a rate that the path has certainly carried: the lower of the send rate and the arrival rate.
  [[nodiscard]] double get_sustained_rate_pps() const;
};

class PathSampler {
 public:
  /// Returns a sample if `arrival` ends an interval. `allowance` is what the sender was last told.
  std::optional<PathSample> add_arrival(TimePoint now, const DataArrival& arrival,
                                        const SendAllowance& allowance, double min_interval_s);

  /// Excludes the packets that are missing before the next arrival from the counts.
  void ignore_next_gap() { is_next_gap_ignored_ = true; }

  [[nodiscard]] const LinkRateEstimator& get_link_rate() const { return link_rate_; }

  /// Returns the typical variation of the delay from one burst to the next, without its trend.
  [[nodiscard]] double get_jitter_s() const { return jitter_s_; }
  [[nodiscard]] bool is_jitter_known() const { return total_burst_count_ >= kMinJitterBursts; }

 private:
  void add_packet(TimePoint now, const DataArrival& arrival, const SendAllowance& allowance);
  void add_burst(double delay_s, double send_spacing_s);
  [[nodiscard]] bool is_interval_complete(double min_interval_s) const;
  PathSample finish_interval();

  std::optional<DataArrival> newest_arrival_;
  TimePoint newest_arrival_time_;
  uint64_t burst_packet_count_ = 0;  ///< Counted as sent since the first packet of the newest burst.
  uint64_t late_run_end_ = 0;        ///< The sequence number after that of the last reordered packet.
  bool is_next_gap_ignored_ = false;
  PathSample sample_;
  LinkRateEstimator link_rate_;

  double burst_delay_s_ = 0;
  double burst_delay_step_s_ = 0;
  double batch_duration_s_ = 0;  ///< The range of the send times of the bursts that arrived together.

  /// A host or a radio link has paused, and delivers the backlog at once. Those delays are not a queue.
  bool is_stalled_ = false;
  double total_burst_count_ = 0;
  double jitter_s_ = 0;
};

}  // namespace rankcast
