// Proportional Integral controller Enhanced: the basic algorithm of RFC 8033, with its defaults. Timestamps
// measure the delay.
#pragma once

#include "base/random.hpp"
#include "testbed/link/queue_discipline.hpp"

namespace rankcast::testbed {

class PieQueue final : public QueueDiscipline {
 public:
  explicit PieQueue(QueueOptions options) : options_(std::move(options)), random_(options_.seed) {}

  void enqueue_packet(LinkPacket&& packet) override;
  std::optional<LinkPacket> dequeue_packet(TimePoint now) override;

 private:
  void run_due_updates(TimePoint now);
  void update_drop_probability();
  bool sample_early_drop();

  QueueOptions options_;
  Random random_;
  PacketFifo packets_;
  TimePoint next_update_time_;
  Duration delay_{};           ///< Of the last dequeued packet, or zero if it emptied the queue.
  Duration previous_delay_{};  ///< At the last update.
  Duration burst_allowance_{};
  double drop_probability_ = 0;
};

}  // namespace rankcast::testbed
