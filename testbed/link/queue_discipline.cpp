#include "testbed/link/queue_discipline.hpp"

#include "testbed/link/codel_queue.hpp"
#include "testbed/link/fq_codel_queue.hpp"
#include "testbed/link/pie_queue.hpp"

namespace rankcast::testbed {
namespace {

class TailDropQueue final : public QueueDiscipline {
 public:
  explicit TailDropQueue(QueueOptions options) : options_(std::move(options)) {}

  void enqueue_packet(LinkPacket&& packet) override { packets_.push_or_drop(std::move(packet), options_); }
  std::optional<LinkPacket> dequeue_packet(TimePoint /*now*/) override { return packets_.pop_packet(); }

 private:
  QueueOptions options_;
  PacketFifo packets_;
};

}  // namespace

bool QueueOptions::mark_or_drop(LinkPacket& packet) const {
  if (!has_ecn || packet.ecn == EcnCodepoint::kNotEct) {
    handle_drop(packet);
    return false;
  }
  packet.ecn = EcnCodepoint::kCe;
  handle_mark();
  return true;
}

void PacketFifo::push_or_drop(LinkPacket&& packet, const QueueOptions& options) {
  // Cross traffic keeps its rate in a full queue, as it does in a LinkModel and in the ideal time.
  const size_t reserve_bytes =
      packet.flow_id == kCrossTrafficFlowId ? std::min(size_bytes_, 3 * kEthernetMtuBytes) : 0;
  if (size_bytes_ - reserve_bytes + packet.ip_size_bytes > options.limit_bytes) {
    options.handle_drop(packet);
  } else {
    push_packet(std::move(packet));
  }
}

std::unique_ptr<QueueDiscipline> make_queue(QueueKind kind, QueueOptions options) {
  switch (kind) {
    case QueueKind::kCodel:
      return std::make_unique<CodelQueue>(std::move(options));
    case QueueKind::kPie:
      return std::make_unique<PieQueue>(std::move(options));
    case QueueKind::kFqCodel:
      return std::make_unique<FqCodelQueue>(std::move(options));
    case QueueKind::kFifo:
      break;
  }
  return std::make_unique<TailDropQueue>(std::move(options));
}

}  // namespace rankcast::testbed
