// A bulk transfer on the message stream between two routers, over links that it can overload.
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

struct MessageLink {
  std::string_view name;
  double rate_mbps;
  Duration rtt;
  Duration buffer;
  double loss_rate = 0;
  double mean_burst_packets = 1;
  testbed::MultiplierCycle delay_cycle;
  double min_goodput_mbps;

  friend std::ostream& operator<<(std::ostream& stream, const MessageLink& link) {
    return stream << link.name;
  }
};

constexpr size_t kTransferBytes = 4'000'000;
constexpr size_t kMessageBytes = 5000;

class MessageCongestionTest : public FaceTest, public testing::WithParamInterface<MessageLink> {
 protected:
  void SetUp() override {
    const MessageLink& link = GetParam();
    testbed::LinkParameters parameters =
        testbed::make_symmetric_link(link.rate_mbps, link.rtt, link.loss_rate, link.mean_burst_packets);
    parameters.downlink.buffer = link.buffer;
    start_nodes(Role::kRouter, parameters);
    send_messages(1);
    network_.run_for(1s);
    initiator_->messages.clear();
    parameters.downlink.delay_cycle = link.delay_cycle;
    network_.set_link_parameters(link_, parameters);
  }

  void send_messages(size_t count) {
    for (size_t index = 0; index < count; ++index)
      responder_->faces.send_message(responder_->face_id, MessageChannel::kRouting, Bytes(kMessageBytes));
    network_.wake_node(responder_host_);
  }
};

TEST_P(MessageCongestionTest, BulkTransferUsesTheLinkWithFewRepeats) {
  constexpr size_t kMessageCount = kTransferBytes / kMessageBytes;
  const TimePoint start_time = network_.get_time();
  send_messages(kMessageCount);
  ASSERT_TRUE(network_.run_until([&] { return initiator_->messages.size() == kMessageCount; }, 300s));
  const double goodput_mbps = 8e-6 * kTransferBytes / to_seconds(network_.get_time() - start_time);
  const double amplification = static_cast<double>(responder_->get_info().bytes_sent) / kTransferBytes;
  fmt::print("{}: {:.2f} Mbit/s, {:.2f} bytes per message byte\n", GetParam().name, goodput_mbps,
             amplification);
  EXPECT_GT(goodput_mbps, GetParam().min_goodput_mbps);
  EXPECT_LT(amplification, 1.6);
}

INSTANTIATE_TEST_SUITE_P(Links, MessageCongestionTest,
                         testing::ValuesIn(std::vector<MessageLink>{
                             {"Fast", 1000, 20ms, 20ms, 0, 1, {}, 30},
                             {"Local", 1000, 200us, 5ms, 0, 1, {}, 30},
                             {"Long", 1000, 200ms, 200ms, 0, 1, {}, 4},
                             {"Thin", 10, 20ms, 20ms, 0, 1, {}, 6},
                             {"ThinWithShortBuffer", 10, 50ms, 5ms, 0, 1, {}, 3},
                             {"ThinWithLongBuffer", 10, 20ms, 500ms, 0, 1, {}, 6},
                             {"VeryThin", 1, 20ms, 20ms, 0, 1, {}, 0.6},
                             {"RandomLoss", 100, 50ms, 50ms, 0.1, 1, {}, 5},
                             {"BurstLoss", 100, 50ms, 50ms, 0.1, 8, {}, 3},
                             {"ThinWithRandomLoss", 10, 20ms, 20ms, 0.1, 1, {}, 5},
                             {"DelaySpikes", 1000, 20ms, 20ms, 0, 1, {{1, 1, 40, 1, 10}, 200ms}, 10},
                             {"LongerRoute", 100, 10ms, 50ms, 0.08, 1, {{19}}, 3}}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rankcast
