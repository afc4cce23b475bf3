// The congestion window of a reliable stream. Once per round trip, it becomes 1.5 times the bytes that the
// path has delivered. After a loss, queued bytes do not count as delivered, so the loss of a full queue
// shrinks it, and random loss of up to a third does not. journal/message-congestion.md has the measurements.
#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace rankcast {

class StreamWindow {
 public:
  StreamWindow(size_t min_bytes, size_t max_bytes);

  /// Records a new chunk. `outstanding_bytes` includes it.
  void record_send(TimePoint now, size_t outstanding_bytes);

  /// Records what one acknowledgement has revealed. `send_time` is that of the newest delivered chunk.
  void record_ack(TimePoint now, TimePoint send_time, size_t delivered_bytes, size_t lost_bytes);

  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] size_t get_min_bytes() const { return min_bytes_; }

 private:
  struct Round {
    TimePoint start_time = kNoDeadline;
    size_t peak_bytes = 0;
    size_t delivered_bytes = 0;
    size_t lost_bytes = 0;
  };

  size_t min_bytes_;
  size_t max_bytes_;
  size_t size_bytes_;
  Duration min_rtt_ = Duration::max();  // It includes the neighbor's acknowledgement delay.
  Round round_;
};

}  // namespace rankcast
