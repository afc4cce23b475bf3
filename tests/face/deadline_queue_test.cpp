#include "face/deadline_queue.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"

namespace rankcast {
namespace {

std::vector<int> list_values(const DeadlineQueue<int>& queue, size_t max_count = SIZE_MAX) {
  std::vector<int> values;
  queue.visit_entries([&](const auto& entry) {
    values.push_back(entry.value);
    return values.size() < max_count;
  });
  return values;
}

TEST(DeadlineQueueTest, VisitsEqualDeadlinesInInsertionOrderUntilTheVisitorStops) {
  DeadlineQueue<int> queue;
  queue.add_entry(kNoDeadline, 4);
  queue.add_entry(TimePoint(1s), 2);
  queue.add_entry(TimePoint(1s), 3);
  queue.add_entry(TimePoint::min(), 1);
  EXPECT_EQ(list_values(queue), (std::vector{1, 2, 3, 4}));
  EXPECT_EQ(list_values(queue, 2), (std::vector{1, 2}));
}

TEST(DeadlineQueueTest, MatchesAMultimapWhileItGrowsAndShrinks) {
  Random random(1);
  DeadlineQueue<int> queue;
  std::multimap<TimePoint, std::pair<int, DeadlineKey>> expected;
  for (int step = 0; step < 12'000; ++step) {
    const bool is_growing = step % 4000 < 1500;
    if (expected.empty() || random.sample_uniform() < (is_growing ? 0.8 : 0.3)) {
      const TimePoint deadline(Duration(random.sample_below(200)));
      expected.emplace(deadline, std::pair(step, queue.add_entry(deadline, step)));
    } else {
      const auto index = static_cast<ptrdiff_t>(step % 2 == 0 ? 0 : random.sample_below(expected.size()));
      queue.remove_entry(expected.extract(std::next(expected.begin(), index)).mapped().second);
    }
    std::vector<int> expected_values;
    for (const auto& [deadline, entry] : expected) expected_values.push_back(entry.first);
    ASSERT_EQ(list_values(queue), expected_values) << "step " << step;
    ASSERT_EQ(queue.is_empty(), expected.empty());
    if (!expected.empty()) {
      ASSERT_EQ(queue.get_first_entry().value, expected_values.front());
    }
  }
}

}  // namespace
}  // namespace rankcast
