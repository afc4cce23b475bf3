// Repeats the tunnel frames that the network between two machines has lost. Most of their packets have enough
// of their delay left, and the others count as lag. Sequence numbers count entries.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace rankcast::testbed {

struct SequenceRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool operator==(const SequenceRange&) const = default;
};

/// The frames that one thread has recently sent to one shard.
class FrameHistory {
 public:
  /// Takes the bytes of `frame`, and leaves it empty.
  void add_frame(TimePoint now, uint64_t first_sequence_number, Bytes& frame);
  void visit_frames(SequenceRange range, const std::function<void(ByteSpan)>& visit) const;

 private:
  struct Frame {
    TimePoint send_time;
    uint64_t first_sequence_number = 0;
    Bytes bytes;
  };

  std::deque<Frame> frames_;
};

/// The entries that one thread has missed of one shard.
class GapTracker {
 public:
  /// Returns false if the frame is a duplicate, or too late. `queue_delay` is its transit time above the
  /// least.
  bool accept_frame(TimePoint now, SequenceRange frame, Duration queue_delay = {});

  /// Calls `request_range` for each gap that is due. Returns when to call it again.
  TimePoint request_gaps(TimePoint now, const std::function<void(SequenceRange)>& request_range);

  /// Counts from the start. It decreases when a frame is repaired.
  [[nodiscard]] uint64_t get_missing_count() const { return missing_count_; }

 private:
  struct Gap {
    uint64_t begin = 0;
    TimePoint request_time;
    int request_count = 0;
  };

  std::map<uint64_t, Gap> gaps_;  ///< By end.
  uint64_t next_sequence_number_ = 0;
  uint64_t missing_count_ = 0;
};

}  // namespace rankcast::testbed
