#include "update/reader/frame_fetcher.hpp"

#include "coding/generation.hpp"
#include "tests/update/tree_fixture.hpp"

namespace rankcast {
namespace {

/// Records the requests of a FrameFetcher.
struct RequestRecorder final : FetchOutputListener {
  void request_range(GenerationIndex /*begin*/, GenerationIndex /*end*/) override {}
  void request_hash_page(GenerationIndex /*index*/) override {}
  void request_content_range(const std::shared_ptr<const Manifest>& /*content*/, GenerationIndex begin,
                             GenerationIndex end) override {
    for (GenerationIndex index = begin; index < end; ++index) indexes.push_back(index);
  }
  void announce_requests(const ContentId& /*content_id*/, size_t generation_count) override {
    announced_count += generation_count;
  }
  void watch_scarcity(const ContentId& /*content_id*/, const ScarcityHandler& handler) override {
    scarcity_handler = handler;
  }
  [[nodiscard]] size_t get_window_size() const override { return window_size; }
  void handle_output_progress(TimePoint /*now*/, uint64_t /*resumed_bytes*/) override {}
  void handle_output_verified(TimePoint /*now*/) override {}
  void handle_output_result(TimePoint /*now*/, Result<> /*result*/) override {}

  size_t window_size = 160;
  size_t announced_count = 0;
  std::vector<GenerationIndex> indexes;
  ScarcityHandler scarcity_handler;
};

class FrameFetcherTest : public testing::Test {
 protected:
  static constexpr size_t kFrameCount = 500;
  static constexpr size_t kFrameBytes = 300'000;
  static constexpr GenerationIndex kGenerationCount = (kFrameCount * kFrameBytes / kGenerationBytes) + 1;

  void start_batch() {
    std::vector<FrameRequest> requests(kFrameCount);
    for (size_t index = 0; index < kFrameCount; ++index)
      requests[index] = {&pack_, {index * kFrameBytes, kFrameBytes}};
    fetcher_.fetch_frames(
        requests,
        [this](size_t index, ByteSpan /*frame*/) {
          ++frame_counts_[index];
          return Result<>();
        },
        [this](TimePoint /*now*/) { is_complete_ = true; });
  }

  /// Answers the oldest requests, and returns how many remain unanswered.
  size_t answer_requests(size_t count) {
    for (; count > 0 && answered_count_ < recorder_.indexes.size(); --count) {
      deliver_generation(recorder_.indexes[answered_count_++]);
    }
    return recorder_.indexes.size() - answered_count_;
  }

  void run_tasks() {
    while (executor_.run_step()) {
    }
  }

  void deliver_generation(GenerationIndex index) {
    fetcher_.handle_generation({{}, index}, generation_);
    run_tasks();
    max_held_count_ = std::max(max_held_count_, generation_.use_count() - 1);
  }

  /// Returns the generations that the batch leaves to the fetch.
  std::vector<GenerationIndex> start_unordered_batch() {
    start_batch();
    return recorder_.scarcity_handler().generations.list_indexes({0, kGenerationCount});
  }

  void expect_complete_batch() {
    EXPECT_TRUE(is_complete_);
    EXPECT_EQ(frame_counts_, std::vector(kFrameCount, 1));
  }

  Pack pack_{.content = std::make_shared<Manifest>(Manifest{.size_bytes = kFrameCount * kFrameBytes}),
             .is_raw = true};
  std::shared_ptr<const Generation> generation_ = Generation::allocate(kGenerationBytes);
  RandomExecutor executor_;
  DiskTasks tasks_{executor_, [](TimePoint /*now*/, const Result<>& result) { EXPECT_TRUE(result); }};
  RequestRecorder recorder_;
  FrameFetcher fetcher_{tasks_, recorder_};
  std::vector<int> frame_counts_ = std::vector(kFrameCount, 0);
  size_t answered_count_ = 0;
  long max_held_count_ = 0;
  bool is_complete_ = false;
};

TEST_F(FrameFetcherTest, RunsInAnyOrderFetchEachGenerationOnce) {
  recorder_.window_size = 64;
  std::vector<GenerationIndex> indexes = start_unordered_batch();
  EXPECT_LE(recorder_.indexes.size(), 65);
  // The frames that have started can be the last to arrive.
  indexes.insert(indexes.end(), recorder_.indexes.begin(), recorder_.indexes.end());
  EXPECT_EQ(indexes.size(), kGenerationCount);
  std::ranges::stable_sort(indexes, {}, [](GenerationIndex index) { return ((index / 20) + 1) * 7 % 11; });
  const size_t initial_count = recorder_.indexes.size();
  for (const GenerationIndex index : indexes) deliver_generation(index);
  expect_complete_batch();
  EXPECT_EQ(recorder_.indexes.size(), initial_count);
}

TEST_F(FrameFetcherTest, ScatteredGenerationsAreFetchedAgainInsteadOfFillingTheMemory) {
  recorder_.window_size = 16;
  std::vector<GenerationIndex> indexes = start_unordered_batch();
  answer_requests(SIZE_MAX);
  std::ranges::stable_sort(indexes, {}, [](GenerationIndex index) { return index % 3; });
  for (const GenerationIndex index : indexes) {
    deliver_generation(index);
    answer_requests(SIZE_MAX);
  }
  expect_complete_batch();
  EXPECT_LE(max_held_count_, 48);
  EXPECT_LT(recorder_.indexes.size(), kGenerationCount);
}

TEST_F(FrameFetcherTest, SlowDiskPausesAnUnorderedBatch) {
  const std::vector<GenerationIndex> indexes = start_unordered_batch();
  size_t count = 0;
  while (!fetcher_.is_backlogged()) fetcher_.handle_generation({{}, indexes.at(count++)}, generation_);
  EXPECT_LE(count, 64);
  run_tasks();
  EXPECT_FALSE(fetcher_.is_backlogged());
}

TEST_F(FrameFetcherTest, UnavailableOptionalPackEndsAnUnorderedBatch) {
  pack_.is_optional = true;
  start_batch();
  EXPECT_TRUE(recorder_.scarcity_handler().is_optional);
  for (GenerationIndex index = 0; index < kGenerationCount; ++index)
    fetcher_.handle_generation({{}, index}, nullptr);
  run_tasks();
  EXPECT_TRUE(is_complete_);
  EXPECT_TRUE(fetcher_.is_unavailable(pack_));
  EXPECT_EQ(frame_counts_, std::vector(kFrameCount, 0));
}

TEST_F(FrameFetcherTest, ScarcityAfterTheBatchRequestsNothing) {
  start_batch();
  answer_requests(SIZE_MAX);
  expect_complete_batch();
  EXPECT_TRUE(recorder_.scarcity_handler().generations.is_empty());
}

TEST_F(FrameFetcherTest, BatchAnnouncesEachOfItsRequestsAtItsStart) {
  start_batch();
  const size_t announced_count = recorder_.announced_count;
  answer_requests(SIZE_MAX);
  EXPECT_EQ(announced_count, recorder_.indexes.size());
}

TEST_F(FrameFetcherTest, RequestsFollowTheWindowOfTheFetch) {
  recorder_.window_size = 8;
  start_batch();
  EXPECT_LE(answer_requests(0), 8);
  recorder_.window_size = 300;
  EXPECT_NEAR(answer_requests(10), 300, 4);
  recorder_.window_size = 20;
  EXPECT_NEAR(answer_requests(350), 20, 4);
  recorder_.window_size = 1;  // A frame that exceeds the window is fetched alone.
  answer_requests(SIZE_MAX);
  EXPECT_TRUE(is_complete_);
}

}  // namespace
}  // namespace rankcast
