// Tests whose result depends on congestion control. Any change of the controller gives each seed a different
// trace, so such a test asserts on the median of the seeds:
//
//   SEEDED_TEST_F(LinkTest, FillsTheLink) {     // The fixture is constructed once per seed.
//     const double utilization = measure_link(get_test_seed());
//     ASSERT_GT(utilization, 0.5);              // Must hold for every seed that runs.
//     EXPECT_GT(utilization, 0.95);             // Must hold for most seeds.
//   }
//
// Only speed and fairness may hold for most seeds. Completion, correct bytes and the factor of 2 are
// promises.
//
// With RANKCAST_SEED_COUNT=N, each of these tests runs the seeds 1 to N and prints every failure.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>
#include <iostream>
#include <source_location>
#include <sstream>

#include "base/random.hpp"
#include "wire/probe_schedule.hpp"

namespace rankcast {

/// The goal for the 99th percentile of `fair_stretch`. It is the limit on paths with extreme parameters.
inline constexpr double kMaxStretch = 1.25;

inline uint64_t current_test_seed = 1;

/// Is 1 outside of a seeded test.
inline uint64_t get_test_seed() { return current_test_seed; }

/// Returns an offset for a sender's probe clock. It varies the traces of links without random loss.
inline Duration get_test_clock_offset() {
  return Duration(Random(get_test_seed()).sample_below(kProbePeriod.count()));
}

/// Stands for ASSERT_TRUE in a function that returns a value.
inline void assert_for_every_seed(bool condition, std::string_view description) {
  ASSERT_TRUE(condition) << description;
}

/// `rate` must exceed `goal` for most seeds, and half of `ideal_rate` for every seed.
inline void expect_rate(double rate, double goal, double ideal_rate,
                        const std::source_location& location = std::source_location::current()) {
  const testing::ScopedTrace trace(location.file_name(), static_cast<int>(location.line()), "expect_rate");
  ASSERT_GT(rate, ideal_rate / 2);
  EXPECT_GT(rate, goal);
}

struct SeedFailures {
  std::string message;  ///< Is empty if all assertions hold.
  bool is_fatal = false;
};

inline SeedFailures run_test_seed(uint64_t seed, const std::function<void()>& run_test) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    current_test_seed = seed;
    run_test();
    current_test_seed = 1;
  }
  SeedFailures failures;
  std::ostringstream stream;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.failed()) stream << "seed " << seed << ": " << result;
    failures.is_fatal |= result.fatally_failed();
  }
  failures.message = stream.str();
  return failures;
}

/// A sequential test, which usually needs 3 seeds. It accepts a pass rate of 80% with a probability of 99.9%,
/// and one of 20% with a probability of 1.6%.
inline void expect_for_most_seeds(const std::function<void()>& run_test) {
  constexpr int kAcceptedBalance = 3;
  constexpr int kRejectedBalance = -5;
  const char* const seed_count_text = std::getenv("RANKCAST_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const uint64_t min_seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 0;
  int balance = 0;  // The passed seeds minus the failed ones.
  std::string messages;
  for (uint64_t seed = 1;
       seed <= min_seed_count || (balance > kRejectedBalance && balance < kAcceptedBalance); ++seed) {
    const SeedFailures failures = run_test_seed(seed, run_test);
    if (failures.is_fatal) FAIL() << failures.message;
    balance += failures.message.empty() ? 1 : -1;
    messages += failures.message;
  }
  if (balance < 0) {
    ADD_FAILURE() << "most seeds fail:\n" << messages;
  } else if (min_seed_count > 0) {
    std::cout << messages;
  }
}

}  // namespace rankcast

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names.
#define RANKCAST_DEFINE_SEEDED_TEST(test_macro, suite, base, name)            \
  class suite##name##Run final : public base {                                \
   public:                                                                    \
    void run_test() {                                                         \
      SetUp();                                                                \
      TestBody();                                                             \
      TearDown();                                                             \
    }                                                                         \
                                                                              \
   private:                                                                   \
    void TestBody() override;                                                 \
  };                                                                          \
  test_macro(suite, name) {                                                   \
    ::rankcast::expect_for_most_seeds([] { suite##name##Run().run_test(); }); \
  }                                                                           \
  void suite##name##Run::TestBody()
// NOLINTEND(bugprone-macro-parentheses)

#define SEEDED_TEST(suite, name) RANKCAST_DEFINE_SEEDED_TEST(TEST, suite, testing::Test, name)
#define SEEDED_TEST_F(fixture, name) RANKCAST_DEFINE_SEEDED_TEST(TEST_F, fixture, fixture, name)
#define SEEDED_TEST_P(fixture, name) RANKCAST_DEFINE_SEEDED_TEST(TEST_P, fixture, fixture, name)
