// Aggregates Data arrivals into samples of rate, delay and loss.
#pragma once

#include <array>
#include <optional>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

/// The measurements of one sampling interval. Delays are one-way and include the offset between the clocks.
/// Rates count lost packets too, so random loss adds no noise to them.
struct PathSample {
  double duration_s = 0;
  double active_duration_s = 0;  ///< Without the time in which the sender was idle.
  double sent_count = 0;
  double received_count = 0;   ///< Can exceed `sent_count` after reordering.
  double squared_gap_sum = 0;  ///< The sum of the squared lengths of the runs of missing packets.

  double min_delay_s = 0;
  double last_delay_s = 0;
  double max_delay_s = 0;
  double jitter_s = 0;  ///< How far the typical delay exceeds `min_delay_s` for reasons other than a queue.
  double batched_fraction =
      0;  ///< Of the recent packets in bursts, those that arrived with the previous one.

  double sustained_rate_pps = 0;       ///< The lower of the send rate and the arrival rate.
  double arrival_rate_pps = 0;         ///< Over the last few intervals.
  double active_arrival_rate_pps = 0;  ///< The same, without the time in which the sender was idle.
};

class PathSampler {
 public:
  /// Returns a sample if `arrival` starts a new interval. `allowance` is what the sender was last told.
  std::optional<PathSample> add_arrival(TimePoint now, const DataArrival& arrival,
                                        const SendAllowance& allowance, Duration min_interval);

  /// Excludes the packets that are missing before the next arrival from the loss counts.
  void ignore_next_gap() { is_next_gap_ignored_ = true; }

  /// Returns the rate at which the packets of one burst arrive, or 0 if it is unknown. A burst is contiguous
  /// in a FIFO queue, so this is the rate of the whole bottleneck, whatever other traffic it carries.
  [[nodiscard]] double get_dispersion_rate_pps() const;

  /// Returns whether nearly all packets share their arrival time with the previous one. Dispersion then
  /// measures how fast the receiver reads its socket, not a link.
  [[nodiscard]] bool are_arrivals_batched() const {
    return batched_pair_count_ > 0.9 * dispersion_pair_count_;
  }

 private:
  /// Cumulative counters at the arrival of one packet.
  struct Position {
    TimePoint arrival_time;
    Duration send_time{};
    Duration active_time{};
    uint64_t sent_count = 0;

    [[nodiscard]] Duration get_delay() const { return arrival_time.time_since_epoch() - send_time; }
  };

  /// Only the first packet of a burst measures the queue that the burst found.
  struct Interval {
    Position start;
    Position min_delay_position;
    Duration max_delay{};
    Duration reversal_sum{};  ///< Of the delay changes that undid the previous change.

    uint32_t burst_count = 0;
    uint32_t received_count = 0;
    uint64_t squared_gap_sum = 0;
  };

  void advance_position(TimePoint now, const DataArrival& arrival, const SendAllowance& allowance);
  void record_burst_start();
  void start_interval();
  [[nodiscard]] bool is_interval_complete(Duration min_interval) const;
  PathSample finish_interval();

  std::optional<uint64_t> highest_sequence_number_;
  bool is_next_gap_ignored_ = false;
  Position position_;
  Interval interval_;
  Duration burst_delay_{};
  Duration burst_delay_change_{};

  /// The packets with the least delay in the previous intervals, oldest first. Jitter affects them least.
  std::array<Position, 3> anchors_;

  double dispersion_pair_count_ = 0;
  double dispersion_time_s_ = 0;
  double batched_pair_count_ = 0;
};

}  // namespace rankcast
