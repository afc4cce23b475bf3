// Controlled Delay, with the defaults of RFC 8289.
#pragma once

#include "testbed/link/queue_discipline.hpp"

namespace rankcast::testbed {

/// The control law of one FIFO.
class CodelController {
 public:
  /// Drops or marks at the head of `packets`, and returns the first packet that it has not dropped.
  std::optional<LinkPacket> dequeue_packet(TimePoint now, PacketFifo& packets, const QueueOptions& options);

 private:
  /// Returns whether the sojourn time has been above the target for an interval.
  bool update_sojourn_time(TimePoint now, const std::optional<LinkPacket>& packet, size_t backlog_bytes);
  void enter_drop_state(TimePoint now);
  [[nodiscard]] Duration get_drop_spacing() const;

  TimePoint first_drop_time_ = kNoDeadline;  ///< kNoDeadline while the sojourn time is below the target.
  TimePoint next_drop_time_;
  uint32_t drop_count_ = 0;
  uint32_t initial_drop_count_ = 0;  ///< `drop_count_` at the last entry into the drop state.
  bool is_dropping_ = false;
};

class CodelQueue final : public QueueDiscipline {
 public:
  explicit CodelQueue(QueueOptions options) : options_(std::move(options)) {}

  void enqueue_packet(LinkPacket&& packet) override { packets_.push_or_drop(std::move(packet), options_); }
  std::optional<LinkPacket> dequeue_packet(TimePoint now) override {
    return controller_.dequeue_packet(now, packets_, options_);
  }

 private:
  QueueOptions options_;
  PacketFifo packets_;
  CodelController controller_;
};

}  // namespace rankcast::testbed
