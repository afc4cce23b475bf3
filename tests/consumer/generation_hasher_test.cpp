#include "tests/consumer/consumer_fixture.hpp"

namespace rankcast {
namespace {

/// Holds the hash tasks until the test runs them.
class HashExecutorTest : public Executor, public ConsumerTest {
 protected:
  HashExecutorTest() : ConsumerTest({.hash_executor = {this, {0, 1}}}) {}

  void submit_task(size_t /*queue_index*/, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override {
    tasks_.emplace_front(std::move(work), std::move(completion));
  }

  void run_tasks_in_reverse_order() {
    for (int round = 0; round < 200; ++round) {
      for (const auto& [work, completion] : std::exchange(tasks_, {})) {
        work();
        completion(network_.get_time());
      }
      network_.run_for(20ms);
    }
  }

  std::deque<std::pair<std::function<void()>, std::function<void(TimePoint)>>> tasks_;
};

TEST_F(HashExecutorTest, DeliversOnlyGenerationsWhoseHashesMatch) {
  add_server(100, 20ms);
  add_server(100, 20ms).corruption.probability = 0.1;
  request_content(8 * kGenerationBytes);
  network_.run_for(1s);
  EXPECT_EQ(tasks_.size(), 2);
  EXPECT_TRUE(delivered_indexes_.empty());
  run_tasks_in_reverse_order();
  EXPECT_EQ(delivered_indexes_.size(), 8);
  EXPECT_GT(consumer_.get_counters().verification_failures, 0);
}

TEST_F(HashExecutorTest, IgnoresTheHashOfACancelledFetch) {
  MemoryServer& server = add_server(100, 20ms);
  request_content(kGenerationBytes);
  network_.run_for(1s);
  consumer_.cancel_content(manifest_->content_id);
  server.corruption.probability = 1;
  consumer_.request_range(manifest_, 0, 1);
  ASSERT_TRUE(network_.run_until([&] { return tasks_.size() == 2; }, 20s));
  tasks_.pop_front();
  run_tasks_in_reverse_order();
  EXPECT_TRUE(delivered_indexes_.empty());
}

using HashPairTest = ConsumerTest;

TEST_F(HashPairTest, DeliversALongRangeInPairs) {
  add_server(100, 20ms);
  request_content(140 * kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return delivered_indexes_.size() >= 72; }, 20s));
  for (size_t count = delivered_indexes_.size(); count < 92; count = delivered_indexes_.size()) {
    ASSERT_TRUE(network_.run_until([&] { return delivered_indexes_.size() > count; }, 20s));
    EXPECT_EQ((delivered_indexes_.size() - count) % 2, 0);
  }
  EXPECT_TRUE(wait_for_content(20s));
}

TEST_F(HashPairTest, DeliversAGenerationThatNoOtherFollows) {
  add_server(5, 20ms);
  request_content(90 * kGenerationBytes);
  ASSERT_TRUE(network_.run_until([&] { return delivered_indexes_.size() >= 72; }, 60s));
  const size_t count = delivered_indexes_.size();
  ASSERT_TRUE(network_.run_until([&] { return delivered_indexes_.size() > count; }, 20s));
  EXPECT_EQ(delivered_indexes_.size(), count + 1);
}

}  // namespace
}  // namespace rankcast
