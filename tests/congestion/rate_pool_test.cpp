#include "congestion/rate_pool.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace rankcast {
namespace {

CongestionReport make_shared_report(BottleneckSignature signature, uint32_t goodput_pps) {
  return {.link_use = LinkUse::kShared, .signature = signature, .goodput_pps = goodput_pps};
}

class RatePoolTest : public testing::Test {
 protected:
  /// Each report stands for one face, which repeats it for 2 s.
  void repeat_reports(const std::vector<CongestionReport>& reports) {
    constexpr Duration kInterval = 20ms;
    for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += kInterval) {
      for (const CongestionReport& report : reports) pool_.add_report(now_, report, kInterval);
    }
  }

  [[nodiscard]] const RatePool& get_pool() const { return pool_; }

 private:
  RatePool pool_;
  TimePoint now_;
};

TEST_F(RatePoolTest, AveragesOnlyFacesWithSimilarSignatures) {
  const std::vector reports{make_shared_report({70, 67}, 400), make_shared_report({71, 66}, 600),
                            make_shared_report({80, 67}, 1000), make_shared_report({80, 67}, 3000),
                            make_shared_report({90, 90}, 50)};
  repeat_reports(reports);
  EXPECT_NEAR(get_pool().compute_hint_pps(reports[0]), 500, 5);
  EXPECT_NEAR(get_pool().compute_hint_pps(reports[2]), 2000, 20);
  EXPECT_EQ(get_pool().compute_hint_pps(reports[4]), 0);
  EXPECT_EQ(get_pool().compute_hint_pps({.link_use = LinkUse::kPrivate}), 0);
}

TEST_F(RatePoolTest, HasSharedFacesWhileOneReports) {
  repeat_reports({make_shared_report({70, 67}, 100), {.link_use = LinkUse::kPrivate}});
  EXPECT_TRUE(get_pool().has_shared_faces());
  repeat_reports({{.link_use = LinkUse::kPrivate}});
  EXPECT_FALSE(get_pool().has_shared_faces());
}

}  // namespace
}  // namespace rankcast
