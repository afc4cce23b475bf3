#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

using testbed::make_symmetric_link;

testbed::LinkParameters make_damaging_link() {
  testbed::LinkParameters link = make_symmetric_link(50, 20ms, 0.1, 4);
  link.downlink.reorder_rate = link.downlink.duplicate_rate = 0.05;
  link.downlink.corruption_rate = link.downlink.truncation_rate = 0.01;
  link.downlink.reorder_delay = 8ms;
  link.uplink = link.downlink;
  link.downlink.mtu_bytes = link.uplink.mtu_bytes = 1260;
  return link;
}

class FaceRoleTest : public FaceTest, public testing::WithParamInterface<Role> {};
INSTANTIATE_TEST_SUITE_P(Roles, FaceRoleTest, testing::Values(Role::kClient, Role::kRouter),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_P(FaceRoleTest, DeliversTheRequestedCountOverADamagingLink) {
  start_nodes(GetParam(), make_damaging_link());
  request_generations(60);
  ASSERT_TRUE(wait_for_generations(60, 10s));
  network_.run_for(2s);
  EXPECT_EQ(responder_->interest_ids.size(), 60);
  EXPECT_LE(initiator_->late_slice_count, initiator_->slice_count / 500);
  EXPECT_EQ(responder_->faces.get_open_interest_count(responder_->face_id), 0);
  EXPECT_EQ(responder_->generation.use_count(), 1);
  EXPECT_EQ(initiator_->down_count, 0);
}

TEST_P(FaceRoleTest, OnlyARoutersExpeditedInterestPassesUpToSevenOthers) {
  constexpr uint64_t kExpeditedTag = 12;
  start_nodes(GetParam(), make_symmetric_link(1000, 20ms));
  request_generations(kExpeditedTag);
  Interest interest = kFullInterest;
  interest.is_expedited = true;
  ASSERT_TRUE(initiator_->faces.send_interest(initiator_->face_id, interest, kExpeditedTag));
  ASSERT_TRUE(wait_for_generations(kExpeditedTag + 1, 10s));
  EXPECT_EQ(initiator_->slice_tags.at(GetParam() == Role::kRouter ? 5 : 12), kExpeditedTag);
}

TEST_P(FaceRoleTest, DeliversMessagesOnceAndInOrder) {
  start_nodes(GetParam(), make_damaging_link());
  std::vector<Bytes> expected;
  for (const size_t size :
       {size_t{0}, size_t{1}, size_t{959}, kMaxMessageBytes, size_t{127}, size_t{20'000}, size_t{3}}) {
    expected.emplace_back(size, static_cast<uint8_t>(expected.size()));
    responder_->faces.send_message(responder_->face_id, MessageChannel::kDirectory, expected.back());
  }
  network_.run_for(2s);
  EXPECT_EQ(initiator_->messages, expected);
  EXPECT_EQ(responder_->faces.get_message_backlog(responder_->face_id), 0);
}

TEST_P(FaceRoleTest, IgnoresAReplayOfAllTraffic) {
  std::vector<testbed::SentPacket> capture;
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    capture.push_back(packet);
    return true;
  });
  start_nodes(GetParam());
  request_generations(1);
  ASSERT_TRUE(wait_for_generations(1, 2s));
  network_.set_packet_filter({});
  const auto replay_capture = [&] {
    for (const testbed::SentPacket& packet : capture) {
      network_.inject_datagram(link_, packet.direction, packet.datagram);
      network_.run_for(1ms);
    }
  };
  replay_capture();
  EXPECT_EQ(initiator_->slice_count + initiator_->late_slice_count, kSlicesPerGeneration);
  EXPECT_EQ(initiator_->down_count, 0);

  initiator_->faces.close_face(initiator_->face_id);
  network_.run_for(100ms);
  EXPECT_EQ(responder_->down_count, 1);
  replay_capture();
  EXPECT_EQ(responder_->up_count, 1);
  EXPECT_EQ(responder_->interest_ids.size(), 1);
}

TEST_F(FaceTest, AWaitingInterestCausesNoRetries) {
  start_nodes(Role::kClient);
  responder_->is_answering = false;
  request_generations(20);
  network_.run_for(1s);
  size_t packet_count = 0;
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    packet_count += packet.source == initiator_host_ ? 1 : 0;
    return true;
  });
  network_.run_for(20s);
  EXPECT_LE(packet_count, 200);
  EXPECT_EQ(initiator_->waiting_count, 20);
  ASSERT_EQ(responder_->interest_ids.size(), 20);
  for (const RequestId id : responder_->interest_ids)
    responder_->faces.answer_interest(responder_->face_id, id, responder_->generation);
  EXPECT_TRUE(wait_for_generations(20, 3s));
}

TEST_F(FaceTest, ConfirmsACancelAfterItsLastSlice) {
  start_nodes(Role::kClient, make_symmetric_link(5, 20ms));
  const RequestId request_id = request_generations(1);
  ASSERT_TRUE(network_.run_until([&] { return initiator_->slice_count > 10; }, 1s));
  initiator_->faces.cancel_request(initiator_->face_id, request_id);
  network_.run_for(1s);
  EXPECT_EQ(initiator_->nack_reasons, std::vector{NackReason::kCancelled});
  EXPECT_LT(initiator_->slice_count, kSlicesPerGeneration);
  EXPECT_EQ(initiator_->late_slice_count, 0);
}

TEST_F(FaceTest, FollowsOneHundredNatRebindingsOnOneSession) {
  start_nodes(Role::kClient, make_symmetric_link(5, 20ms, 0.02));
  request_generations(200);
  for (int index = 0; index < 100; ++index) {
    network_.rebind_nat(link_);
    const size_t previous_count = initiator_->slice_count;
    ASSERT_TRUE(network_.run_until([&] { return initiator_->slice_count > previous_count + 50; }, 1s))
        << index;
  }
  EXPECT_EQ(responder_->up_count, 1);
}

TEST_F(FaceTest, ThrottlesAClientThatCancelsEveryInterest) {
  start_nodes(Role::kClient);
  responder_->is_answering = false;
  for (int index = 0; index < 1000; ++index)
    initiator_->faces.abandon_request(initiator_->face_id, request_generations(1));
  network_.run_for(1s);
  EXPECT_GE(responder_->cancel_count, 512);
  EXPECT_LT(responder_->cancel_count, 700);
  EXPECT_TRUE(network_.run_until([&] { return responder_->cancel_count == 1000; }, 12s));
}

TEST_F(FaceTest, BoundsTheInterestsOfOneClient) {
  start_nodes(Role::kClient);
  size_t count = 0;
  while (count < 10'000 && initiator_->faces.send_interest(initiator_->face_id, kFullInterest, count))
    ++count;
  EXPECT_EQ(count, 512);
}

TEST_F(FaceTest, CachedChecksumsBelongToOneSegmentOfOneGeneration) {
  start_nodes(Role::kClient);
  Random random(1);
  // The third generation reuses the memory of the first.
  for (size_t round = 1; round <= 3; ++round) {
    Bytes bytes(kGenerationBytes);
    std::ranges::generate(bytes, std::ref(random));
    initiator_->generation = responder_->generation = Generation::copy_from(bytes);
    request_generations(2);
    ASSERT_TRUE(wait_for_generations(2 * round, 2s));
    network_.run_until([] { return false; }, 500ms);
    EXPECT_NE(responder_->generation->get_cached_checksums(kStripeCount - 1).back(), 0);
    EXPECT_FALSE(initiator_->get_info().has_lost_data);
  }
}

}  // namespace
}  // namespace rankcast
