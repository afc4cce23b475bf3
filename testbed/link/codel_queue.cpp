#include "testbed/link/codel_queue.hpp"

#include <cmath>

namespace rankcast::testbed {
namespace {

constexpr Duration kCodelTarget = 5ms;
constexpr Duration kCodelInterval = 100ms;

/// A drop state that starts within this time of the last one resumes at its drop rate.
constexpr Duration kCodelResumeTime = 16 * kCodelInterval;

}  // namespace

std::optional<LinkPacket> CodelController::dequeue_packet(TimePoint now, PacketFifo& packets,
                                                          const QueueOptions& options) {
  while (true) {
    std::optional<LinkPacket> packet = packets.pop_packet();
    if (!update_sojourn_time(now, packet, packets.get_size_bytes()) || !packet) {
      is_dropping_ = false;
      return packet;
    }
    if (!is_dropping_) {
      enter_drop_state(now);
    } else if (now >= next_drop_time_) {
      ++drop_count_;
      next_drop_time_ += get_drop_spacing();
    } else {
      return packet;
    }
    if (options.mark_or_drop(*packet)) return packet;
  }
}

bool CodelController::update_sojourn_time(TimePoint now, const std::optional<LinkPacket>& packet,
                                          size_t backlog_bytes) {
  const bool is_above_target =
      packet && now - packet->time >= kCodelTarget && backlog_bytes > kEthernetMtuBytes;
  first_drop_time_ = is_above_target ? std::min(first_drop_time_, now + kCodelInterval) : kNoDeadline;
  return now >= first_drop_time_;
}

void CodelController::enter_drop_state(TimePoint now) {
  const uint32_t previous_count = drop_count_ - initial_drop_count_;
  drop_count_ = previous_count > 1 && now - next_drop_time_ < kCodelResumeTime ? previous_count : 1;
  initial_drop_count_ = drop_count_;
  next_drop_time_ = now + get_drop_spacing();
  is_dropping_ = true;
}

Duration CodelController::get_drop_spacing() const {
  return std::chrono::duration_cast<Duration>(kCodelInterval / std::sqrt(drop_count_));
}

}  // namespace rankcast::testbed
