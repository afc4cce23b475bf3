#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

constexpr size_t kContentBytes = 20'000'000;

class ContentSizeTest : public ConsumerTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Boundaries, ContentSizeTest,
                         testing::Values(1, kSliceBytes + 1, kSegmentBytes - 1, kSegmentBytes + 1,
                                         kGenerationBytes - 1, kGenerationBytes + 1,
                                         (kHashesPerPage * kGenerationBytes) + 1));

TEST_P(ContentSizeTest, DeliversEachGenerationOnce) {
  add_server(100, 20ms, 0.08);
  add_server(30, 60ms, 0.08);
  request_content(GetParam());
  ASSERT_TRUE(wait_for_content(10s));
  network_.run_for(1s);
  std::ranges::sort(delivered_indexes_);
  EXPECT_EQ(std::ranges::adjacent_find(delivered_indexes_), delivered_indexes_.end());
  EXPECT_EQ(delivered_indexes_.size(), data_generation_count_);
}

TEST_F(ConsumerTest, UsesAllPathsWithoutRankWaste) {
  for (int index = 1; index <= 4; ++index) add_server(20, index * 15ms, 0.05);
  request_content(kContentBytes);
  ASSERT_TRUE(wait_for_content(3s));
  for (const FaceId face_id : route_.next_hops)
    EXPECT_GT(faces_.find_face(face_id)->bytes_received, kContentBytes / 6);
  EXPECT_LE(get_rank_waste(), 0.005);
}

TEST_F(ConsumerTest, MovesDemandOffADeadPath) {
  add_server(50, 20ms);
  const MemoryServer& server = add_server(50, 20ms);
  request_content(kContentBytes);
  network_.run_for(1s);
  network_.block_link(server.link);
  EXPECT_TRUE(wait_for_content(2s));
}

TEST_F(ConsumerTest, MovesDemandOffANeighborThatNeverAnswers) {
  add_server(50, 60ms);
  add_server(100, 10ms).behavior = MemoryServer::Behavior::kWait;
  request_content(kContentBytes);
  EXPECT_TRUE(wait_for_content(4500ms));
  EXPECT_LE(get_rank_waste(), 0.005);
}

TEST_F(ConsumerTest, DoesNotAlternateBetweenTwoNeighborsThatNeverAnswer) {
  add_server(50, 300ms);
  add_server(100, 10ms).behavior = MemoryServer::Behavior::kWait;
  add_server(100, 10ms).behavior = MemoryServer::Behavior::kWait;
  network_.run_for(1s);
  request_content(2 * kGenerationBytes);
  EXPECT_TRUE(wait_for_content(10s));
}

TEST_F(ConsumerTest, MovesDemandOffAPathThatDropsOnlyData) {
  add_server(50, 60ms);
  const testbed::LinkId link = add_server(100, 10ms).link;
  network_.set_packet_filter([link](const testbed::SentPacket& packet) {
    return packet.link != link || !is_data_packet(packet.datagram);
  });
  request_content(kContentBytes);
  EXPECT_TRUE(wait_for_content(5s));
}

TEST_F(ConsumerTest, ResumesAfterAnOutageThatEndsTheSession) {
  const MemoryServer& server = add_server(100, 20ms, 0.05);
  request_content(kContentBytes);
  network_.run_for(500ms);
  network_.block_link(server.link);
  network_.run_for(30s);
  network_.unblock_link(server.link);
  const uint64_t slice_count = consumer_.get_counters().slices_received;
  EXPECT_TRUE(
      network_.run_until([&] { return consumer_.get_counters().slices_received > slice_count + 14; }, 500ms));
  EXPECT_TRUE(wait_for_content(3s));
}

TEST_F(ConsumerTest, KeepsTheRequestsOfItsOnlyHopWhileThatIsSilent) {
  const MemoryServer& server = add_server(20, 20ms);
  request_content(4 * kGenerationBytes);
  network_.run_for(200ms);
  network_.block_link(server.link);
  network_.run_for(1s);
  ASSERT_EQ(faces_.find_face(server.client_face_id)->state, FaceState::kSilent);
  network_.unblock_link(server.link);
  ASSERT_TRUE(wait_for_content(3s));
  EXPECT_TRUE(std::ranges::none_of(server.interests, [&](const Interest& interest) {
    return interest.key.index < data_generation_count_ && !interest.first_segment &&
           sum_counts(interest.counts) > kGenerationSize;
  }));
}

TEST_F(ConsumerTest, ReportsRejectionsAndRetriesAtTheirDelay) {
  MemoryServer& server = add_server(100, 20ms);
  server.behavior = MemoryServer::Behavior::kReject;
  create_content(kGenerationBytes);
  consumer_.request_generation(manifest_, 0);
  network_.run_for(2s);
  EXPECT_GT(rejection_count_, 0);
  EXPECT_LE(server.interests.size(), 10);
  EXPECT_EQ(consumer_.get_next_hop_status(server.client_face_id).last_nack_reason, NackReason::kNoRoute);
  server.behavior = MemoryServer::Behavior::kAnswer;
  EXPECT_TRUE(wait_for_content(1s));
}

TEST_F(ConsumerTest, CancelsEveryInterestOfCancelledGenerationsAndTheirPages) {
  MemoryServer& server = add_server(100, 20ms);
  server.behavior = MemoryServer::Behavior::kWait;
  create_content(3 * kGenerationBytes);
  for (GenerationIndex index = 0; index < 3; ++index) consumer_.request_generation(manifest_, index);
  network_.run_for(1s);
  for (GenerationIndex index = 0; index < 3; ++index)
    consumer_.cancel_generation({manifest_->content_id, index});
  network_.run_for(1s);
  EXPECT_GE(server.interests.size(), 2);
  EXPECT_EQ(server.cancel_count, server.interests.size());
}

TEST_F(ConsumerTest, StartsNoGenerationWhilePaused) {
  add_server(20, 20ms);
  request_content(kContentBytes);
  network_.run_for(500ms);
  consumer_.pause_ranges(manifest_->content_id);
  EXPECT_FALSE(wait_for_content(20s));
  EXPECT_LT(delivered_indexes_.size(), 20);
  consumer_.resume_ranges(manifest_->content_id);
  EXPECT_TRUE(wait_for_content(10s));
}

TEST_F(ConsumerTest, FillsAPartialRequestOnAnIdleLink) {
  add_server(20, 20ms);
  create_content(kGenerationBytes);
  consumer_.request_generation(manifest_, 0, {get_full_ranks(kGenerationBytes / 2)});
  EXPECT_TRUE(wait_for_content(1s));
  EXPECT_TRUE(partial_ranks_.empty());
}

TEST_F(ConsumerTest, SettlesAtTheRequiredRankOnASaturatedLink) {
  const MemoryServer& server = add_server(20, 20ms, 0.05);
  create_content(kContentBytes);
  const StripeCounts half_ranks = get_full_ranks(kGenerationBytes / 2);
  for (GenerationIndex index = 0; index < data_generation_count_; ++index)
    consumer_.request_generation(manifest_, index, {half_ranks});
  network_.run_for(10s);
  EXPECT_GT(partial_ranks_.size(), data_generation_count_ * 3 / 4);
  EXPECT_EQ(partial_ranks_.at(50), half_ranks);
  for (const Interest& interest : server.interests) {
    if (interest.counts == half_ranks) {
      EXPECT_TRUE(interest.is_relayed && !interest.first_segment);
    }
  }
  consumer_.request_generation(manifest_, 50);
  network_.run_for(1s);
  EXPECT_EQ(delivered_indexes_.back(), 50);
}

TEST_F(ConsumerTest, FillsOnlyLatencyBoundGenerationsBehindADistantParent) {
  MemoryServer& server = add_server(100, 200ms);
  server.behavior = MemoryServer::Behavior::kWait;
  create_content(3 * kGenerationBytes);
  consumer_.request_generation(manifest_, 0);
  network_.run_for(2s);
  for (const bool is_latency_bound : {false, true}) {
    consumer_.request_generation(manifest_, is_latency_bound ? 2 : 1,
                                 {.required_ranks = StripeCounts{8}, .is_latency_bound = is_latency_bound});
    network_.run_for(200ms);
    EXPECT_EQ(server.interests.back().counts[0], is_latency_bound ? kGenerationSize : 8);
  }
}

class CorruptionTest : public ConsumerTest, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(Rates, CorruptionTest, testing::Values(0.001, 0.05, 1.0));

TEST_P(CorruptionTest, QuarantinesOnlyTheCorruptFace) {
  add_server(30, 20ms, 0.05);
  MemoryServer& corrupt_server = add_server(100, 10ms, 0.05);
  add_server(30, 40ms, 0.05);
  corrupt_server.corruption.probability = GetParam();
  request_content(kContentBytes);
  ASSERT_TRUE(wait_for_content(10s));
  // The retries after 2 and 6 s confirm the quarantine.
  EXPECT_LE(quarantined_faces_.size(), 3);
  EXPECT_EQ(quarantined_faces_, std::vector(quarantined_faces_.size(), corrupt_server.client_face_id));
  EXPECT_FALSE(quarantined_faces_.empty());
  EXPECT_EQ(consumer_.get_counters().quarantines, 1);
  EXPECT_GT(consumer_.get_counters().slices_corrupt, 0);
}

/// The parameters are the fraction of wrong slices, and the limit of received bytes per content byte.
class CorrectionTest : public ConsumerTest, public testing::WithParamInterface<std::pair<double, double>> {};
INSTANTIATE_TEST_SUITE_P(Rates, CorrectionTest,
                         testing::Values(std::pair(0.001, 1.1), std::pair(0.011, 1.25), std::pair(0.1, 1.6),
                                         std::pair(0.23, 1.6), std::pair(0.3, 1.8)));

TEST_P(CorrectionTest, CompletesOverTheOnlyPathWithFewAdditionalSlices) {
  const auto [probability, max_overhead] = GetParam();
  add_server(100, 20ms).corruption.probability = probability;
  request_content(kContentBytes);
  EXPECT_TRUE(wait_for_content(10s));
  EXPECT_GT(consumer_.get_counters().verification_failures, 0);
  EXPECT_LT(consumer_.get_counters().slices_received * kSliceBytes, max_overhead * kContentBytes);
}

TEST_F(ConsumerTest, SuspendsCorrectionsIfMostFail) {
  MemoryServer& server = add_server(50, 20ms);
  server.corruption.probability = 0.45;
  request_content(32 * kGenerationBytes);
  network_.run_for(5s);
  const size_t delivered_count = delivered_indexes_.size();
  EXPECT_FALSE(wait_for_content(5s));
  EXPECT_EQ(delivered_indexes_.size(), delivered_count);
  server.corruption.probability = 0.05;
  EXPECT_TRUE(wait_for_content(35s));
}

TEST_F(ConsumerTest, FastFaceIsUsedAgainAfterAShortCorruption) {
  add_server(2, 20ms);
  MemoryServer& fast_server = add_server(100, 20ms);
  fast_server.corruption.probability = 1;
  request_content(kContentBytes);
  network_.run_for(1s);
  ASSERT_FALSE(quarantined_faces_.empty());
  fast_server.corruption.probability = 0;
  EXPECT_TRUE(wait_for_content(10s));
}

TEST_F(ConsumerTest, QuarantineRemovesTheSlicesOfIncompleteGenerations) {
  MemoryServer& intact_server = add_server(20, 20ms);
  intact_server.behavior = MemoryServer::Behavior::kWait;
  add_server(20, 20ms).corruption.probability = 1;
  request_content(12 * kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return !quarantined_faces_.empty(); }, 5s));
  const uint64_t failure_count = consumer_.get_counters().verification_failures;
  add_server(100, 20ms);
  EXPECT_TRUE(wait_for_content(1800ms));
  EXPECT_EQ(consumer_.get_counters().verification_failures, failure_count);
}

TEST_F(ConsumerTest, UsesQuarantinedFaceIfTheOtherNeverAnswers) {
  add_server(100, 20ms).behavior = MemoryServer::Behavior::kWait;
  MemoryServer& corrupt_server = add_server(100, 20ms);
  corrupt_server.corruption.probability = 1;
  request_content(4 * kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return !quarantined_faces_.empty(); }, 5s));
  corrupt_server.corruption.probability = 0;
  EXPECT_TRUE(wait_for_content(10s));
}

TEST_F(ConsumerTest, EachMoveToAQuarantinedFaceLeavesAReservation) {
  MemoryServer& intact_server = add_server(100, 20ms);
  intact_server.behavior = MemoryServer::Behavior::kWait;
  add_server(100, 20ms).corruption.probability = 1;
  request_content(4 * kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return !quarantined_faces_.empty(); }, 5s));
  network_.run_for(500ms);
  const auto count_requested_generations = [&] {
    std::set<GenerationKey> keys;
    for (const auto& [request_id, key] :
         intact_server.faces.list_open_interests(intact_server.faces.list_faces().at(0)))
      keys.insert(key);
    return keys.size();
  };
  const size_t initial_count = count_requested_generations();
  const size_t initial_cancel_count = intact_server.cancel_count;
  ASSERT_GT(initial_count, 1);
  EXPECT_FALSE(network_.run_until([&] { return count_requested_generations() < initial_count; }, 8s));
  EXPECT_GT(intact_server.cancel_count, initial_cancel_count);
}

TEST_F(ConsumerTest, RefetchDoesNotAlternateBetweenFacesThatNeverAnswer) {
  MemoryServer& clean_server = add_server(100, 20ms);
  for (int count = 0; count < 2; ++count) add_server(100, 20ms).corruption.probability = 1;
  network_.run_for(100ms);
  request_content(kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return consumer_.get_counters().verification_failures > 0; }, 5s));
  for (MemoryServer& server : servers_) {
    if (&server != &clean_server) server.behavior = MemoryServer::Behavior::kWait;
  }
  EXPECT_TRUE(wait_for_content(2s));
}

TEST_F(ConsumerTest, DoesNotAlternateBetweenFacesThatDropData) {
  const MemoryServer& far_server = add_server(100, 60ms);
  for (int count = 0; count < 2; ++count) add_server(100, 20ms);
  network_.set_packet_filter([&](const testbed::SentPacket& packet) {
    return packet.link == far_server.link || packet.datagram.size() <= 900;
  });
  network_.run_for(500ms);
  create_content(kGenerationBytes);
  consumer_.request_generation(manifest_, 0);
  EXPECT_TRUE(wait_for_content(3s));
}

/// The parameter is the index of the fast face. The first face for a refetch depends on their order.
class RefetchTest : public ConsumerTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Orders, RefetchTest, testing::Range(0, 3));

TEST_P(RefetchTest, MovesFromTwoSlowCloseFacesToAFastDistantOne) {
  std::vector<MemoryServer*> servers;
  servers.reserve(3);
  for (int index = 0; index < 3; ++index) {
    servers.push_back(index == GetParam() ? &add_server(20, 100ms) : &add_server(0.5, 10ms));
    servers.back()->corruption.probability = index == GetParam() ? 0 : 1;
  }
  request_content(kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return consumer_.get_counters().verification_failures > 0; }, 5s));
  for (MemoryServer* server : servers) server->corruption.probability = 0;
  EXPECT_TRUE(wait_for_content(1s));  // A slow face needs 4 s.
}

TEST_F(ConsumerTest, DoesNotCountWrongSlicesAsProgress) {
  add_server(20, 20ms).corruption.probability = 1;
  request_content(4 * kGenerationBytes);
  network_.run_for(10s);
  EXPECT_TRUE(delivered_indexes_.empty());
  EXPECT_LT(consumer_.get_last_progress_time(), testbed::kNetworkStartTime + 1s);
}

TEST_F(ConsumerTest, ShortCorruptionDoesNotEndTheProgressOfASlowPath) {
  MemoryServer& server = add_server(0.2, 20ms);
  server.corruption.probability = 1;
  request_content(kGenerationBytes);
  network_.run_for(2s);
  server.corruption.probability = 0;
  for (int second = 2; !wait_for_content(1s); ++second) {
    ASSERT_LT(second, 60);
    ASSERT_LT(network_.get_time() - consumer_.get_last_progress_time(), 3s) << second;
  }
  EXPECT_GT(consumer_.get_counters().verification_failures, 0);
}

TEST_F(ConsumerTest, SlicesOfASlowCleanPathAreProgressAfterAMismatch) {
  add_server(20, 20ms).corruption.probability = 0.1;
  add_server(0.3, 20ms);
  request_content(8 * kGenerationBytes);
  network_.run_for(1s);
  for (int second = 1; !wait_for_content(1s); ++second) {
    ASSERT_LT(second, 200);
    ASSERT_LT(network_.get_time() - consumer_.get_last_progress_time(), 3s) << second;
  }
}

TEST_F(ConsumerTest, OverloadedRouterGetsOnlyAsManyInterestsAsItAccepts) {
  MemoryServer& server = add_server(20, 20ms);
  server.max_open_count = 1;
  request_content(40 * kGenerationBytes);
  ASSERT_TRUE(wait_for_content(30s));
  EXPECT_LE(server.interests.size(), 3 * data_generation_count_);
}

TEST_F(ConsumerTest, WindowRecoversAfterAnOverload) {
  MemoryServer& server = add_server(100, 40ms);
  server.max_open_count = 1;
  request_content(200 * kGenerationBytes);
  network_.run_for(1s);
  server.max_open_count = SIZE_MAX;
  EXPECT_TRUE(wait_for_content(6s));  // The link needs 4.4 s, and one request at a time 12 s.
}

}  // namespace
}  // namespace rankcast
