#include "io/pause_counter.hpp"

#include <gtest/gtest.h>

namespace rankcast {
namespace {

TEST(PauseCounterTest, CountsAnIterationAtEachThresholdThatItExceeds) {
  PauseCounter counter;
  for (const Duration busy_time : {1ms, 5ms, 6ms, 11ms, 1000ms}) counter.count_iteration(busy_time);
  MetricList list;
  counter.collect_metrics(list);
  std::map<std::string, double> counts;
  for (const Metric& metric : list.metrics) counts[metric.labels.at("over_ms")] = metric.value;
  EXPECT_EQ(counts, (std::map<std::string, double>{{"5", 3}, {"10", 2}, {"50", 1}}));
}

}  // namespace
}  // namespace rankcast
