// A router whose thread needs CPU time for each message, and whose driver can have send queues.
#include <deque>

#include "base/send_queues.hpp"
#include "face/udp/segmentation_validator.hpp"
#include "tests/face/face_fixture.hpp"
#include "wire/control_packet.hpp"
#include "wire/packet_protection.hpp"

namespace rankcast {
namespace {

/// Stands between a node and its driver. It polls the node late, and runs each task kTaskDelay later.
class SlowDriver final : public Node, private DatagramSink, private SendQueues {
 public:
  static constexpr Duration kPollDelay = 2ms;
  static constexpr Duration kTaskDelay = 5ms;

  explicit SlowDriver(Node& node) : node_(&node) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    node_->handle_datagram(now, path, datagram);
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    now_ = now;
    sink_ = &sink;
    for (; !tasks_.empty() && tasks_.front().first <= now; tasks_.pop_front()) tasks_.front().second(sink);
    if (now >= poll_time_) {
      node_->poll(now, *this);
      poll_time_ = now + kPollDelay;
    }
    return std::min(poll_time_, tasks_.empty() ? kNoDeadline : tasks_.front().first);
  }

  size_t task_count = 0;

 private:
  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    return sink_->allocate_datagrams(path, size_bytes, count);
  }
  SendQueues* get_send_queues() override { return this; }
  void submit_task(size_t /*queue_index*/, Task task) override {
    tasks_.emplace_back(now_ + kTaskDelay, std::move(task));
    ++task_count;
  }
  [[nodiscard]] bool has_unsent_datagrams(size_t /*queue_index*/) const override { return !tasks_.empty(); }

  Node* node_;
  DatagramSink* sink_ = nullptr;
  std::deque<std::pair<TimePoint, Task>> tasks_;
  TimePoint now_;
  TimePoint poll_time_;
};

class BusySenderTest : public FaceTest {
 protected:
  /// Returns the number of tasks.
  size_t transfer_generations(Role role) {
    constexpr size_t kGenerationCount = 100;
    start_nodes(role, testbed::make_symmetric_link(300, 100ms));
    network_.set_packet_filter([this, role](testbed::SentPacket& packet) {
      if (packet.datagram.size() < kSliceBytes) inspect_control_packet(packet.datagram, role);
      return true;
    });
    SlowDriver driver(responder_->faces);
    network_.stop_node(responder_host_);
    network_.start_node(responder_host_, driver);
    request_generations(kGenerationCount);
    EXPECT_TRUE(wait_for_generations(kGenerationCount, 5s));
    EXPECT_EQ(initiator_->faces.get_link_estimate(initiator_->face_id).lost_packet_count, 0);
    network_.stop_node(responder_host_);
    return driver.task_count;
  }

  /// Returns the packets that a router sends for one message to an idle client.
  uint64_t count_message_packets(MessageUrgency urgency) {
    const uint64_t initial_count = responder_->get_info().packets_sent;
    const size_t message_count = initiator_->messages.size();
    responder_->faces.send_message(responder_->face_id, MessageChannel::kService, Bytes(10), urgency);
    network_.run_until([] { return false; }, 200ms);
    EXPECT_EQ(initiator_->messages.size(), message_count + 1);
    return responder_->get_info().packets_sent - initial_count;
  }

  uint8_t max_burst_packets_ = 0;

 private:
  void inspect_control_packet(ByteSpan datagram, Role role) {
    const auto packet = parse_control_packet(
        datagram.first(datagram.size() - (role == Role::kClient ? kChecksumBytes : kGmacBytes)));
    if (packet && packet->feedback)
      max_burst_packets_ = std::max(max_burst_packets_, packet->feedback->max_burst_packets);
  }
};

// A Control packet that overtook Data would report it as lost.
TEST_F(BusySenderTest, QueuedDataForARouterKeepsItsOrderAndItsTags) {
  EXPECT_GT(transfer_generations(Role::kRouter), 100);
}

TEST_F(BusySenderTest, ClientAllowsLongerBurstsAndUsesNoQueue) {
  EXPECT_EQ(transfer_generations(Role::kClient), 0);
  EXPECT_GT(max_burst_packets_, 0);
}

TEST_F(BusySenderTest, RoutineMessageIsNotRepeated) {
  start_nodes(Role::kClient, testbed::make_symmetric_link(1000, 20ms));
  SlowDriver driver(responder_->faces);
  network_.stop_node(responder_host_);
  network_.start_node(responder_host_, driver);
  request_generations(400);
  ASSERT_TRUE(wait_for_generations(400, 10s));
  network_.run_until([] { return false; }, 50ms);
  EXPECT_EQ(count_message_packets(MessageUrgency::kRoutine), 1);
  EXPECT_GE(count_message_packets(MessageUrgency::kCritical), 3);
  network_.stop_node(responder_host_);
}

TEST(BusySegmentationTest, OnlyManyLostBurstsDisableTheOffload) {
  SegmentationValidator validator;
  validator.handle_loss_report({.run_lengths = {10, 2 * kMaxBurstDatagrams, 10}}, 1000, true);
  EXPECT_TRUE(validator.is_validated());
  validator.handle_loss_report({.run_lengths = {0, 5 * kMaxBurstDatagrams}}, 1000, true);
  EXPECT_FALSE(validator.is_validated());
}

}  // namespace
}  // namespace rankcast
