#include "testbed/emulator/frame_repair.hpp"

#include <algorithm>
#include <utility>

namespace rankcast::testbed {
namespace {

/// Exceeds the round trip between the machines, so that repairs add little to an overloaded network.
constexpr Duration kRequestInterval = 25ms;
constexpr int kMaxRequestCount = 3;

/// Also covers the time until a later frame reveals the gap.
constexpr Duration kHistoryDuration = 200ms;

}  // namespace

void FrameHistory::add_frame(TimePoint now, uint64_t first_sequence_number, Bytes& frame) {
  frames_.push_back({now, first_sequence_number, std::exchange(frame, {})});
  for (; frames_.front().send_time + kHistoryDuration < now; frames_.pop_front())
    frame = std::move(frames_.front().bytes);
  frame.clear();  // It keeps the capacity of an expired frame.
}

void FrameHistory::visit_frames(SequenceRange range, const std::function<void(ByteSpan)>& visit) const {
  for (auto frame = std::ranges::lower_bound(frames_, range.begin, {}, &Frame::first_sequence_number);
       frame != frames_.end() && frame->first_sequence_number < range.end; ++frame)
    visit(frame->bytes);
}

bool GapTracker::accept_frame(TimePoint now, SequenceRange frame, Duration queue_delay) {
  if (frame.end <= frame.begin) return false;
  if (frame.begin >= next_sequence_number_) {
    // Behind a longer queue, every request would be answered, and the repeats would keep that queue full.
    const int request_count = queue_delay < kRequestInterval ? 0 : kMaxRequestCount;
    if (frame.begin > next_sequence_number_) gaps_[frame.begin] = {next_sequence_number_, now, request_count};
    missing_count_ += frame.begin - std::exchange(next_sequence_number_, frame.end);
    return true;
  }
  const auto gap = gaps_.lower_bound(frame.end);
  if (gap == gaps_.end() || gap->second.begin > frame.begin) return false;
  if (gap->second.begin < frame.begin) gaps_[frame.begin] = gap->second;
  gap->second.begin = frame.end;
  if (gap->first == frame.end) gaps_.erase(gap);
  missing_count_ -= frame.end - frame.begin;
  return true;
}

TimePoint GapTracker::request_gaps(TimePoint now, const std::function<void(SequenceRange)>& request_range) {
  std::erase_if(gaps_, [now](const auto& entry) {
    return entry.second.request_time <= now && entry.second.request_count == kMaxRequestCount;
  });
  TimePoint deadline = kNoDeadline;
  for (auto& [end, gap] : gaps_) {
    if (gap.request_time <= now) {
      request_range({gap.begin, end});
      gap = {gap.begin, now + kRequestInterval, gap.request_count + 1};
    }
    deadline = std::min(deadline, gap.request_time);
  }
  return deadline;
}

}  // namespace rankcast::testbed
