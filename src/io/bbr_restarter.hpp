// Repeats the start-up of the kernel's BBR if random loss has ended it below the rate of the link.
// Afterwards, BBR gains only a few percent per round trip
// (journal/bugs/transfers/tcp-fetch-exceeds-factor-two-under-loss.md).
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace rankcast {

/// The kernel's state of one connection.
struct BbrSample {
  bool is_in_startup = false;
  bool has_unsent_bytes = false;
  Duration smoothed_rtt{};
  Duration min_rtt{};
  uint64_t sent_segment_count = 0;
  uint64_t retransmitted_segment_count = 0;
};

class BbrRestarter {
 public:
  /// Does nothing unless the socket uses BBR.
  void record_write(int descriptor, size_t size_bytes);

  /// Returns whether the start-up must be repeated now.
  bool add_sample(const BbrSample& sample);

 private:
  /// Bounds the additional losses at a policer or a short queue, which look like random loss.
  int remaining_restart_count_ = 3;
  uint64_t written_bytes_ = 0;
  TimePoint next_sample_time_;
};

}  // namespace rankcast
