#include "update/frame_fetcher.hpp"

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
  void request_read_position(const GenerationKey& /*start*/,
                             const std::function<void(GenerationIndex)>& handler) override {
    position_handler = handler;
  }
  void handle_output_progress(TimePoint /*now*/, uint64_t /*resumed_bytes*/) override {}
  void handle_output_verified(TimePoint /*now*/) override {}
  void handle_output_result(TimePoint /*now*/, Result<> /*result*/) override {}

  std::vector<GenerationIndex> indexes;
  std::function<void(GenerationIndex)> position_handler;
};

TEST(FrameFetcherTest, LongBatchSkipsToTheReadPositionAndFetchesEachGenerationOnce) {
  constexpr size_t kFrameCount = 500;
  constexpr size_t kFrameBytes = 300'000;
  constexpr GenerationIndex kPosition = 400;
  const Pack pack{.content = std::make_shared<Manifest>(Manifest{.size_bytes = kFrameCount * kFrameBytes}),
                  .is_raw = true};
  std::vector<FrameRequest> requests(kFrameCount);
  for (size_t index = 0; index < kFrameCount; ++index)
    requests[index] = {&pack, {index * kFrameBytes, kFrameBytes}};
  RandomExecutor executor;
  DiskTasks tasks(executor, [](TimePoint /*now*/, const Result<>& result) { EXPECT_TRUE(result); });
  RequestRecorder recorder;
  FrameFetcher fetcher(tasks, recorder);
  std::vector<int> frame_counts(kFrameCount);
  bool is_complete = false;
  fetcher.fetch_frames(
      requests,
      [&](size_t index, ByteSpan /*frame*/) {
        ++frame_counts[index];
        return Result<>();
      },
      [&](TimePoint /*now*/) { is_complete = true; });
  const size_t window_count = recorder.indexes.size();
  ASSERT_TRUE(recorder.position_handler);
  recorder.position_handler(kPosition);

  const auto generation = Generation::allocate(kGenerationBytes);
  for (size_t answered_count = 0; answered_count < recorder.indexes.size();) {
    fetcher.handle_generation({{}, recorder.indexes[answered_count++]}, generation);
    while (executor.run_step()) {
    }
  }
  EXPECT_TRUE(is_complete);
  EXPECT_EQ(frame_counts, std::vector(kFrameCount, 1));
  EXPECT_EQ(recorder.indexes.size(), (kFrameCount * kFrameBytes / kGenerationBytes) + 1);
  EXPECT_NEAR(recorder.indexes.at(window_count), kPosition, 2);
}

}  // namespace
}  // namespace rankcast
