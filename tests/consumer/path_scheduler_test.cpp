#include "consumer/path_scheduler.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

/// A near hop with 3 s of urgent demand, beside an idle hop that is farther but faster.
class UrgentBacklogTest : public testing::Test {
 protected:
  static constexpr size_t kRequestCount = 90;
  static constexpr size_t kRequestSlices = 100;

  NextHop busy_hop_{.face_id = FaceId{1},
                    .link = {.delivery_rate_pps = 3000},
                    .smoothed_rtt = 20ms,
                    .outstanding_slices = kRequestCount * kRequestSlices,
                    .urgent_slices = kRequestCount * kRequestSlices};
  NextHop idle_hop_{.face_id = FaceId{2},
                    .link = {.delivery_rate_pps = 10'000},
                    .smoothed_rtt = 200ms,
                    .window_slices = 3000};
  std::vector<NextHop*> hops_{&busy_hop_, &idle_hop_};
};

TEST_F(UrgentBacklogTest, FurtherUrgentDemandGoesToIdleHop) {
  const std::vector<Assignment> assignments =
      split_by_finish_time({}, hops_, get_full_ranks(kGenerationBytes));
  ASSERT_EQ(assignments.size(), 1);
  EXPECT_EQ(assignments[0].hop, &idle_hop_);
}

TEST(UrgentDemandTest, AMissingSliceGoesToTheHopThatHasTheGeneration) {
  NextHop supplier{
      .face_id = FaceId{1}, .link = {.delivery_rate_pps = 3000}, .smoothed_rtt = 30ms, .mean_wait = 80ms};
  NextHop cold_hop = supplier;
  cold_hop.face_id = FaceId{2};
  cold_hop.smoothed_rtt = 20ms;
  GenerationFetch fetch;
  fetch.attempt = std::make_unique<DecodeAttempt>(kGenerationBytes, PayloadMode::kOmitted);
  fetch.attempt->sources.push_back({supplier.face_id, true});
  const std::vector<Assignment> assignments =
      split_by_finish_time(fetch, std::vector{&cold_hop, &supplier}, {1});
  ASSERT_EQ(assignments.size(), 1);
  EXPECT_EQ(assignments[0].hop, &supplier);
}

TEST(MoveTest, RequestLeavesAHopInStartupOnlyIfItsLinkIsSlow) {
  for (const double link_rate_pps : {300, 50'000}) {
    NextHop source{.face_id = FaceId{1},
                   .link = {.delivery_rate_pps = 300, .link_rate_pps = link_rate_pps},
                   .smoothed_rtt = 200ms,
                   .outstanding_slices = 224};
    NextHop target{.face_id = FaceId{2},
                   .link = {.delivery_rate_pps = 10'000},
                   .smoothed_rtt = 200ms,
                   .window_slices = 3000};
    ContentFetch content(std::make_shared<Manifest>());
    GenerationFetch fetch{.content = &content};
    const RequestTable::Requests requests{{0, {.fetch = &fetch, .hop = &source, .remaining_total = 224}}};
    const auto list_hops = [&](const GenerationFetch& /*fetch*/) { return std::vector{&source, &target}; };
    EXPECT_EQ(select_requests_to_move(TimePoint{}, requests, list_hops).empty(), link_rate_pps > 300);
  }
}

TEST(FillingTest, IdleLinkToASaturatedParentDoesNotFill) {
  NextHop hop{.link = {.delivery_rate_pps = 3000}, .smoothed_rtt = 20ms, .min_rtt = 20ms, .mean_wait = 100ms};
  hop.link.is_in_startup = false;
  const std::vector hops{&hop};
  EXPECT_TRUE(can_fill_generations(hops));
  hop.mean_wait = 1s;
  EXPECT_TRUE(has_spare_capacity(hops));
  EXPECT_FALSE(can_fill_generations(hops));
}

TEST_F(UrgentBacklogTest, NewestRequestsMoveUntilWindowIsFull) {
  std::vector<GenerationFetch> fetches(kRequestCount);
  ContentFetch content(std::make_shared<Manifest>());
  RequestTable::Requests requests;
  for (uint64_t tag = 0; tag < kRequestCount; ++tag) {
    fetches[tag].content = &content;
    requests[tag] = {
        .fetch = &fetches[tag], .hop = &busy_hop_, .remaining_total = kRequestSlices, .is_urgent = true};
  }
  const std::vector<Move> moves =
      select_requests_to_move(TimePoint{}, requests, [&](const GenerationFetch& /*fetch*/) { return hops_; });
  ASSERT_EQ(moves.size(), idle_hop_.window_slices / kRequestSlices);
  EXPECT_EQ(moves.front().tag, kRequestCount - 1);
}

}  // namespace
}  // namespace rankcast
