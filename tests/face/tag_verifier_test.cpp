// A router whose driver checks the tags of its input with a TagVerifier.
#include "tests/face/face_fixture.hpp"
#include "wire/data_packet.hpp"

namespace rankcast {
namespace {

class VerifyingDriver final : public Node {
 public:
  explicit VerifyingDriver(Node& node) : node_(&node) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    Bytes bytes(datagram.begin(), datagram.end());
    const bool is_data = is_data_packet(bytes);
    if (is_data && modify_packet) modify_packet(bytes);
    VerifiedTag tag = verifier ? verifier->verify_tag(bytes) : VerifiedTag{};
    verified_count += tag.session_number == 0 ? 0 : 1;
    if (is_data && modify_result) modify_result(bytes, tag);
    node_->handle_verified_datagram(now, path, bytes, tag);
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override { return node_->poll(now, sink); }

  std::unique_ptr<TagVerifier> verifier;
  std::function<void(Bytes&)> modify_packet;
  std::function<void(Bytes&, VerifiedTag&)> modify_result;
  size_t verified_count = 0;

 private:
  Node* node_;
};

class TagVerifierTest : public FaceTest {
 protected:
  void SetUp() override {
    start_nodes(Role::kRouter);
    driver_.emplace(initiator_->faces);
    network_.stop_node(initiator_host_);
    network_.start_node(initiator_host_, *driver_);
    request_generations(1);
    driver_->verifier = initiator_->faces.make_tag_verifier();
  }

  void expect_no_slice() {
    network_.run_until([] { return false; }, 200ms);
    EXPECT_EQ(initiator_->slice_count, 0);
    MetricList list;
    initiator_->faces.collect_metrics(list);
    EXPECT_TRUE(std::ranges::any_of(list.metrics, [](const Metric& metric) {
      return metric.labels.contains("reason") && metric.labels.at("reason") == "invalid_tag" &&
             metric.value > 0;
    }));
  }

  std::optional<VerifyingDriver> driver_;
};

TEST_F(TagVerifierTest, VerifiesEveryDataPacketAndSparesTheNodeItsCheck) {
  driver_->modify_result = [](Bytes& packet, VerifiedTag& /*tag*/) { packet.back() ^= 1; };
  EXPECT_TRUE(wait_for_generations(1, 1s));
  EXPECT_EQ(driver_->verified_count, kSlicesPerGeneration);
}

TEST_F(TagVerifierTest, RejectsAChangeOfAnyByte) {
  size_t packet_count = 0;
  driver_->modify_packet = [&](Bytes& packet) {
    if (packet_count++ > 0) return;
    for (uint8_t& byte : packet) {
      byte ^= 1;
      EXPECT_EQ(driver_->verifier->verify_tag(packet).session_number, 0);
      byte ^= 1;
    }
    for (size_t size_bytes = 0; size_bytes < packet.size(); ++size_bytes)
      EXPECT_EQ(driver_->verifier->verify_tag(ByteSpan(packet).first(size_bytes)).session_number, 0);
  };
  EXPECT_TRUE(wait_for_generations(1, 1s));
}

TEST_F(TagVerifierTest, NodeDropsADamagedPacket) {
  driver_->modify_packet = [](Bytes& packet) { packet[100] ^= 1; };
  expect_no_slice();
}

TEST_F(TagVerifierTest, NodeIgnoresTheResultForAnotherSession) {
  driver_->modify_result = [](Bytes& packet, VerifiedTag& tag) {
    packet.back() ^= 1;
    ++tag.session_number;
  };
  expect_no_slice();
}

TEST_F(TagVerifierTest, NodeIgnoresTheResultForAnotherWrapOfTheSequenceNumber) {
  driver_->modify_result = [](Bytes& packet, VerifiedTag& tag) {
    packet.back() ^= 1;
    tag.sequence_number += kTruncatedMask + 1;
  };
  expect_no_slice();
}

TEST_F(TagVerifierTest, NodeChecksTheSessionsThatAreNewerThanTheVerifier) {
  restart_responder();
  ASSERT_TRUE(network_.run_until([&] { return initiator_->up_count == 2; }, 5s));
  request_generations(1);
  EXPECT_TRUE(wait_for_generations(1, 1s));
  EXPECT_EQ(driver_->verified_count, 0);
}

}  // namespace
}  // namespace rankcast
