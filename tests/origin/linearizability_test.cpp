// Simulated histories must be linearizable. RANKCAST_SEED_COUNT sets the number of seeds over all shards, and
// RANKCAST_FIRST_SEED the first of them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/origin/history_simulation.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kShardCount = 16;

TEST(LinearizabilityCheckerTest, DecidesHistoriesWithKnownAnswers) {
  using enum NameOperationKind;
  using enum NameOutcome;
  const auto check_after_publish = [](std::vector<NameOperation> operations) {
    operations.push_back({kPublish, kSuccess, 0, 0s, 1s});
    return is_linearizable(operations);
  };
  EXPECT_TRUE(check_after_publish({{kUnpublish, kSuccess, 0, 2s, 5s}, {kResolve, kSuccess, 0, 4s, 6s}}));
  EXPECT_FALSE(check_after_publish({{kUnpublish, kSuccess, 0, 2s, 3s}, {kResolve, kSuccess, 0, 3s, 6s}}));
  EXPECT_FALSE(check_after_publish({{kPublish, kSuccess, 1, 0s, 9s}}));
  EXPECT_FALSE(check_after_publish({{kUnpublish, kNotFound, 0, 2s, 3s}}));
  EXPECT_FALSE(check_after_publish({{kPublish, kConflict, 0, 2s, 3s}}));
  EXPECT_TRUE(check_after_publish({{kUnpublish, kUnknown, 0, 2s, 3s},
                                   {kResolve, kSuccess, 0, 4s, 5s},
                                   {kResolve, kNotFound, 0, 6s, 7s}}));
  EXPECT_FALSE(check_after_publish({{kUnpublish, kUnknown, 0, 2s, 3s},
                                    {kResolve, kNotFound, 0, 4s, 5s},
                                    {kResolve, kSuccess, 0, 6s, 7s}}));
  // One unpublish cannot take effect twice.
  EXPECT_FALSE(check_after_publish({{kUnpublish, kSuccess, 0, 2s, 7s},
                                    {kPublish, kSuccess, 1, 3s, 4s},
                                    {kResolve, kNotFound, 0, 8s, 9s}}));
  // A restore can lose a change, which then stays lost.
  EXPECT_TRUE(check_after_publish({{kRestore, kSuccess, 0, 2s, 3s}, {kResolve, kNotFound, 0, 4s, 5s}}));
  EXPECT_FALSE(check_after_publish(
      {{kRestore, kSuccess, 0, 2s, 3s}, {kResolve, kNotFound, 0, 4s, 5s}, {kResolve, kSuccess, 0, 6s, 7s}}));
  EXPECT_FALSE(check_after_publish({{kRestore, kSuccess, 0, 2s, 3s}, {kResolve, kSuccess, 1, 4s, 5s}}));
}

class LinearizabilityTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LinearizabilityTest, HoldsUnderClockSkewPartitionsAndLostDisks) {
  const uint64_t first_seed = get_environment_integer("RANKCAST_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_integer("RANKCAST_SEED_COUNT", 96);
  std::map<std::string, size_t> counts;
  for (uint64_t seed = first_seed + GetParam(); seed < end_seed; seed += kShardCount) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const HistoryRun run = simulate_history(seed);
    EXPECT_TRUE(is_linearizable(run.operations)) << format_operations(run.operations);
    EXPECT_EQ(run.liveness_error, "");
    counts["faults"] += run.fault_count;
    counts["disk_losses"] += run.disk_loss_count;
    counts["unplanned_recoveries"] += run.unplanned_recovery_count;
    counts["last_known_resolves"] += run.last_known_count;
    for (const NameOperation& operation : run.operations) {
      const char* change_key =
          operation.outcome == NameOutcome::kUnknown ? "unknown_changes" : "definite_changes";
      ++counts[operation.kind == NameOperationKind::kResolve ? "confirmed_resolves" : change_key];
    }
  }
  for (const auto& [key, count] : counts) RecordProperty(key, static_cast<int>(count));
}

TEST_P(LinearizabilityTest, HoldsAcrossRestoresOfAllOrigins) {
  const uint64_t first_seed = get_environment_integer("RANKCAST_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_environment_integer("RANKCAST_SEED_COUNT", 48);
  for (uint64_t seed = first_seed + GetParam(); seed < end_seed; seed += kShardCount) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const HistoryRun run = simulate_history_with_restores(seed);
    EXPECT_TRUE(is_linearizable(run.operations)) << format_operations(run.operations);
    EXPECT_EQ(run.liveness_error, "");
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, LinearizabilityTest, testing::Range(uint64_t{0}, kShardCount));

class PlantedHistoryBugTest : public testing::TestWithParam<HistoryBug> {};

TEST_P(PlantedHistoryBugTest, FailsTheLinearizabilityCheck) {
  uint64_t seed = get_environment_integer("RANKCAST_FIRST_SEED", 1);
  const uint64_t end_seed = seed + get_environment_integer("RANKCAST_SEED_COUNT", 200);
  while (seed < end_seed && is_linearizable(simulate_history(seed, GetParam()).operations)) ++seed;
  EXPECT_LT(seed, end_seed);
  RecordProperty("first_failing_seed", static_cast<int>(seed));
}

INSTANTIATE_TEST_SUITE_P(EveryBug, PlantedHistoryBugTest,
                         testing::Values(HistoryBug::kTwoOfFourDecide, HistoryBug::kUnsyncedRecords,
                                         HistoryBug::kUndetectedRollbacks));

}  // namespace
}  // namespace rankcast::testbed
