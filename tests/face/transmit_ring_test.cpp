// A router that sends through a sink with headroom and a limited number of slots.
#include <deque>

#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

/// Stands between a node and its driver, and transmits one slot per kSlotInterval.
class TransmitRing final : public Node, private DatagramSink {
 public:
  static constexpr size_t kBlockingSlotCount = 16;
  static constexpr Duration kSlotInterval = 1ms;

  explicit TransmitRing(Node& node) : node_(&node) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    node_->handle_datagram(now, path, datagram);
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    if (!slots_.empty() && now >= transmit_time_) {
      const Slot& slot = slots_.front();
      EXPECT_EQ(std::ranges::count(slot.bytes.first(kHeadroomBytes), 0), kHeadroomBytes);
      sink.send_datagram(slot.path, slot.bytes.subspan(kHeadroomBytes));
      slots_.pop_front();
      transmit_time_ = now + kSlotInterval;
    }
    const TimePoint deadline = node_->poll(now, *this);
    max_slot_count = std::max(max_slot_count, slots_.size());
    return slots_.empty() ? deadline : std::min(deadline, transmit_time_);
  }

  size_t max_slot_count = 0;

 private:
  static constexpr size_t kHeadroomBytes = 62;
  static constexpr size_t kSlotBytes = 2048;

  struct Slot {
    NetworkPath path;
    std::shared_ptr<Bytes> memory;
    ByteSpan bytes;
  };

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    const auto memory = std::make_shared<Bytes>(count * kSlotBytes);
    for (size_t index = 0; index < count; ++index)
      slots_.push_back(
          {path, memory, ByteSpan(*memory).subspan(index * kSlotBytes, kHeadroomBytes + size_bytes)});
    return MutableByteSpan(*memory).subspan(kHeadroomBytes);
  }
  [[nodiscard]] size_t get_stride_bytes(size_t /*size_bytes*/) const override { return kSlotBytes; }
  [[nodiscard]] bool is_blocked() const override { return slots_.size() >= kBlockingSlotCount; }

  Node* node_;
  std::deque<Slot> slots_;
  TimePoint transmit_time_;
};

TEST_F(FaceTest, FillsATransmitRingInPlaceAndWaitsWhileItIsFull) {
  start_nodes(Role::kRouter, testbed::make_symmetric_link(1000, 2ms));
  TransmitRing ring(responder_->faces);
  network_.stop_node(responder_host_);
  network_.start_node(responder_host_, ring);
  request_generations(10);
  EXPECT_TRUE(
      wait_for_generations(10, 15 * static_cast<int>(kSlicesPerGeneration) * TransmitRing::kSlotInterval));
  EXPECT_GE(ring.max_slot_count, TransmitRing::kBlockingSlotCount);
  EXPECT_LE(ring.max_slot_count, TransmitRing::kBlockingSlotCount + kMaxBurstDatagrams);
  network_.stop_node(responder_host_);
}

}  // namespace
}  // namespace rankcast
