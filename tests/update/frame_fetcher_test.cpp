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
  void watch_availability(const ContentId& /*content_id*/, const AvailabilityHandler& handler) override {
    availability_handler = handler;
  }
  [[nodiscard]] size_t get_window_size() const override { return window_size; }
  void handle_output_progress(TimePoint /*now*/, uint64_t /*resumed_bytes*/) override {}
  void handle_output_verified(TimePoint /*now*/) override {}
  void handle_output_result(TimePoint /*now*/, Result<> /*result*/) override {}

  size_t window_size = 160;
  size_t announced_count = 0;
  std::vector<GenerationIndex> indexes;
  AvailabilityHandler availability_handler;
};

class FrameFetcherTest : public testing::Test {
 protected:
  static constexpr size_t kFrameCount = 500;
  static constexpr size_t kFrameBytes = 300'000;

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
      fetcher_.handle_generation({{}, recorder_.indexes[answered_count_++]}, generation_);
      while (executor_.run_step()) {
      }
    }
    return recorder_.indexes.size() - answered_count_;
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
  bool is_complete_ = false;
};

TEST_F(FrameFetcherTest, LongBatchSkipsToTheAvailableFramesAndFetchesEachGenerationOnce) {
  recorder_.window_size = 64;
  start_batch();
  const size_t initial_count = recorder_.indexes.size();
  EXPECT_LE(initial_count, 65);
  ASSERT_TRUE(recorder_.availability_handler);
  recorder_.availability_handler({{400, 440}, {500, 520}});
  answer_requests(80);
  const size_t later_count = recorder_.indexes.size();
  recorder_.availability_handler({{200, 240}, {400, 440}});

  answer_requests(SIZE_MAX);
  EXPECT_TRUE(is_complete_);
  EXPECT_EQ(frame_counts_, std::vector(kFrameCount, 1));
  EXPECT_EQ(recorder_.indexes.size(), (kFrameCount * kFrameBytes / kGenerationBytes) + 1);
  EXPECT_NEAR(recorder_.indexes.at(initial_count), 400, 2);
  EXPECT_NEAR(recorder_.indexes.at(initial_count + 70), 528, 4);
  EXPECT_NEAR(recorder_.indexes.at(later_count), 200, 2);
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
