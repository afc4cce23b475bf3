// Tracks which Data sequence numbers have arrived, and declares the others lost after a reordering window.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"
#include "wire/loss_report.hpp"

namespace rankcast {

class LossDetector {
 public:
  /// Returns false for a duplicate. `one_way_delay` may have any constant offset.
  bool add_packet(TimePoint now, uint64_t sequence_number, Duration one_way_delay) {
    if (sequence_number < next_number_) return add_reordered_packet(sequence_number, one_way_delay);
    if (sequence_number > next_number_) mark_sent(now, sequence_number);
    next_number_ = sequence_number + 1;
    in_order_delay_ = one_way_delay;
    return true;
  }

  /// Records that every packet before `end_number` has been sent.
  void mark_sent(TimePoint now, uint64_t end_number);

  /// Reports the packets up to the first gap that is younger than the reordering window.
  std::optional<LossReportFrame> take_report(TimePoint now);

  /// Returns when the first unreported gap counts as lost, or kNoDeadline.
  [[nodiscard]] TimePoint get_loss_time() const;
  [[nodiscard]] uint64_t get_next_number() const { return next_number_; }
  [[nodiscard]] bool has_unreported_packets() const { return reported_number_ < next_number_; }

 private:
  struct Gap {
    uint64_t begin = 0;
    uint64_t end = 0;
    TimePoint detection_time;
  };

  bool add_reordered_packet(uint64_t sequence_number, Duration one_way_delay);
  [[nodiscard]] std::deque<Gap>::const_iterator find_unreported_gap() const;

  std::deque<Gap> gaps_;  // Reported gaps stay for a while, to tell a late packet from a duplicate.
  uint64_t next_number_ = 0;
  uint64_t reported_number_ = 0;
  Duration in_order_delay_{};
  Duration reordering_window_{};
};

}  // namespace rankcast
