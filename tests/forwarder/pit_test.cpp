#include "tables/pit.hpp"

#include <gtest/gtest.h>

#include "coding/decoder.hpp"
#include "forwarder/stall_detector.hpp"

namespace rankcast {
namespace {

class PitTest : public testing::Test {
 public:
  PendingDemand add_demand(uint64_t requester, uint8_t piece_count, Interest interest = {}) {
    interest.counts.fill(piece_count);
    const DemandId id{{0, FaceId{requester}}, ++serial_number_};
    pit.find_or_add_entry({}, manifest_);
    return pit.add_demand({id, interest, NodeId{requester}, IpAddress{}});
  }

  void set_partial_rank(Rank rank) {
    Decoder decoder(kGenerationBytes, PayloadMode::kOmitted);
    for (size_t index = 0; index < rank * kStripeCount; ++index) {
      decoder.add_slice(index % kStripeCount, index / kStripeCount, {}, 0);
    }
    get_entry().set_partial_source(decoder.make_partial_generation());
  }

  PitEntry& get_entry() { return *pit.find_entry({}); }

  Pit pit;

 private:
  std::shared_ptr<const Manifest> manifest_ =
      std::make_shared<Manifest>(Manifest{.size_bytes = kGenerationBytes});
  uint64_t serial_number_ = 0;
};

TEST_F(PitTest, RequiredRankIsMaximumOverRequesters) {
  add_demand(1, 10);
  add_demand(2, 14);
  add_demand(3, 12);
  EXPECT_EQ(pit.get_entries().size(), 1);
  EXPECT_EQ(get_entry().get_required_ranks()[0], 14);
}

TEST_F(PitTest, AnsweredCountsAccumulatePerRequester) {
  const PendingDemand first = add_demand(1, 10);
  set_partial_rank(16);
  EXPECT_TRUE(get_entry().can_answer_partially(first));
  pit.remove_demand(first.demand.id, DemandOutcome::kAnswered);
  EXPECT_TRUE(get_entry().can_answer_partially(add_demand(2, 16)));
  EXPECT_FALSE(get_entry().can_answer_partially(add_demand(1, 7)));
  EXPECT_EQ(get_entry().get_required_ranks()[0], 17);
}

TEST_F(PitTest, RelayedCountsAddUpAndApplyToEveryDecoder) {
  add_demand(1, 10);
  EXPECT_EQ(add_demand(2, 4, {.is_relayed = true}).required_ranks[0], 14);
  const PendingDemand second_relay = add_demand(3, 5, {.is_relayed = true});
  EXPECT_EQ(second_relay.required_ranks[0], 19);
  EXPECT_EQ(add_demand(4, 2).required_ranks[0], 11);
  pit.remove_demand(second_relay.demand.id, DemandOutcome::kWithdrawn);
  EXPECT_EQ(add_demand(5, 2).required_ranks[0], 6);
}

TEST_F(PitTest, WithdrawnCountsDoNotAccumulate) {
  pit.remove_demand(add_demand(1, 10).demand.id, DemandOutcome::kWithdrawn);
  EXPECT_EQ(add_demand(1, 10).required_ranks[0], 10);
}

TEST_F(PitTest, VerifiedOnlyRequiresFullRank) {
  const PendingDemand pending = add_demand(1, 1, {.verified_only = true});
  set_partial_rank(31);
  EXPECT_FALSE(get_entry().can_answer_partially(pending));
  EXPECT_EQ(get_entry().get_required_ranks(), get_full_ranks(kGenerationBytes));
}

TEST_F(PitTest, TenThousandRequestersShareOneEntryAndLeaveNoCounts) {
  for (uint64_t requester = 0; requester < 10'000; ++requester) add_demand(requester, 16);
  EXPECT_EQ(pit.get_entries().size(), 1);
  EXPECT_EQ(pit.get_demand_count(IpAddress{}), 10'000);
  while (pit.get_demand_count() > 0)
    ASSERT_TRUE(pit.remove_demand(pit.find_heaviest_demand(), DemandOutcome::kWithdrawn));
  EXPECT_EQ(pit.get_demand_count(IpAddress{}), 0);
  EXPECT_TRUE(get_entry().get_demands().empty());
}

TEST(StallDetectorTest, ConsoleKeepsItsOneStalledMissWhileItRepeatsItsInterestsOnTwoFaces) {
  const auto manifest = std::make_shared<Manifest>(Manifest{.size_bytes = 8 * kGenerationBytes});
  Pit pit;
  StallDetector detector(pit);
  uint64_t serial_number = 0;
  const auto add_demand = [&](uint64_t face_id, GenerationIndex index) {
    const Demand demand{{{0, FaceId{face_id}}, ++serial_number}, {{{}, index}}, NodeId{1}, IpAddress{}};
    pit.find_or_add_entry(demand.interest.key, manifest);
    pit.add_demand(demand);
    detector.record_demand(demand);
    return demand.id;
  };
  const DemandId rejected_id = add_demand(1, 0);
  const TimePoint stall_time = TimePoint{} + 1s;
  EXPECT_TRUE(detector.find_stalled_misses({}).empty());
  ASSERT_EQ(detector.find_stalled_misses(stall_time).size(), 1);
  pit.find_entry({})->set_stall_time(stall_time);
  pit.remove_demand(rejected_id, DemandOutcome::kWithdrawn);

  for (const uint64_t face_id : {1, 2}) {
    add_demand(face_id, 5);
    const std::vector<StalledMiss> misses = detector.find_stalled_misses(stall_time + 500ms);
    ASSERT_EQ(misses.size(), 1);
    EXPECT_EQ(misses[0].key.index, 0);
    EXPECT_EQ(misses[0].stall_time, stall_time);
    add_demand(face_id, 0);
  }
}

}  // namespace
}  // namespace rankcast
