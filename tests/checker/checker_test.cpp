// A fixed subset of the checker's seeds, and one planted bug per property.
#include "testbed/checker/checker.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "testbed/checker/random_scenarios.hpp"
#include "testbed/workload/corrupting_source.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kSeedsPerTest = 10;
constexpr uint64_t kFixedSeedCount = 100;

class FixedSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FixedSeedTest, KeepsAllPromises) {
  spdlog::set_level(spdlog::level::critical);
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    for (const Violation& violation : check_seed(seed).violations) {
      ADD_FAILURE() << "seed " << seed << ": " << to_string(violation.property) << ": " << violation.message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FixedSeedTest, testing::Range(uint64_t{0}, kFixedSeedCount, kSeedsPerTest));

class NetworkKindSeedTest : public testing::TestWithParam<std::tuple<uint64_t, NetworkKind>> {};

TEST_P(NetworkKindSeedTest, KeepsAllPromises) {
  spdlog::set_level(spdlog::level::critical);
  const auto [seed, kind] = GetParam();
  for (const Violation& violation : check_fault_scenario(seed, kind).violations)
    ADD_FAILURE() << to_string(violation.property) << ": " << violation.message;
}

INSTANTIATE_TEST_SUITE_P(Shared, NetworkKindSeedTest,
                         testing::Combine(testing::Range<uint64_t>(0, 25),
                                          testing::Values(NetworkKind::kShared)));
INSTANTIATE_TEST_SUITE_P(UdpBlocked, NetworkKindSeedTest,
                         testing::Combine(testing::Range<uint64_t>(0, 8),
                                          testing::Values(NetworkKind::kUdpBlocked)));
INSTANTIATE_TEST_SUITE_P(Degraded, NetworkKindSeedTest,
                         testing::Combine(testing::Range<uint64_t>(0, 15),
                                          testing::Values(NetworkKind::kDegraded)));

// Requests must not keep moving off and back to a slow owner, or between paths with one bottleneck.
INSTANTIATE_TEST_SUITE_P(RepeatedMoves, NetworkKindSeedTest,
                         testing::Combine(testing::Values<uint64_t>(140098, 540436, 550170, 550176, 560042),
                                          testing::Values(NetworkKind::kDegraded)));

// The only origin with a fast link has missed the upload, so the holder's slow link bounds the time.
INSTANTIATE_TEST_SUITE_P(ReplicatingOrigin, NetworkKindSeedTest,
                         testing::Values(std::tuple(uint64_t{9220044}, NetworkKind::kDegraded)));

// PIE marks every UDP packet, and drops a new TCP connection's packets until the UDP faces slow down.
INSTANTIATE_TEST_SUITE_P(SaturatedAqm, NetworkKindSeedTest,
                         testing::Values(std::tuple(uint64_t{9403007}, NetworkKind::kUdpBlocked)));

class TimingVariantTest : public testing::TestWithParam<size_t> {
 protected:
  static void expect_no_violation(uint64_t seed, NetworkKind kind) {
    spdlog::set_level(spdlog::level::critical);
    for (const Violation& violation :
         check_fault_scenario(seed, kind, make_timing_variant(GetParam())).violations)
      ADD_FAILURE() << "seed " << seed << ": " << violation.message;
  }
};

// A console has a corrupting router, and an intact one that has little memory and a saturated uplink.
TEST_P(TimingVariantTest, CorruptingRouterDoesNotTakeTheRequestsOfAnIntactOne) {
  expect_no_violation(8004632, NetworkKind::kDegraded);
}

// Five consoles with ten faces fetch two contents over one link of 2 Mbit/s.
TEST_P(TimingVariantTest, ConsoleWithOneFaceGetsItsTurnAmongExpeditedMisses) {
  expect_no_violation(9305249, NetworkKind::kDegraded);
}

// Both routers of a console are quarantined, and the slower one has stopped corrupting.
TEST_P(TimingVariantTest, RouterThatIsIntactAgainKeepsItsRequests) {
  expect_no_violation(9300348, NetworkKind::kUdpBlocked);
}

// Routers with 2 MiB of cache fetch four generations at once, and the owners of some have slow uplinks.
TEST_P(TimingVariantTest, WaitsForSlowOwnersDoNotBlockARouterWithASmallCache) {
  for (const uint64_t seed : {9400003, 9404770}) expect_no_violation(seed, NetworkKind::kDegraded);
}

// After 3 s of corruption, the only other router of seven consoles has a saturated egress link.
TEST_P(TimingVariantTest, ConsolesReturnToARouterAfterAShortCorruption) {
  expect_no_violation(9504104, NetworkKind::kShared);
}

// The only router of eight consoles corrupts 23% of its slices, and has a saturated egress link.
TEST_P(TimingVariantTest, FetchesEndBehindARouterThatCorruptsAQuarterOfItsSlices) {
  expect_no_violation(9513043, NetworkKind::kShared);
}

// A console joins a link whose AQM has just marked or dropped packets, and the other consoles then leave.
TEST_P(TimingVariantTest, LossLimitedConsoleClimbsOnAnIdleLink) {
  for (const uint64_t seed : {10007392, 10030021}) expect_no_violation(seed, NetworkKind::kShared);
}

INSTANTIATE_TEST_SUITE_P(Timings, TimingVariantTest, testing::Range<size_t>(0, 24));

// A router restarts seven times, and a console behind it then has 5 s for a link of one generation per
// second.
TEST(DegradedScenarioTest, ExpeditedMissKeepsItsPositionThroughNacks) {
  spdlog::set_level(spdlog::level::critical);
  for (const size_t timing_index : {1, 157, 177, 206, 221}) {
    for (const Violation& violation :
         check_fault_scenario(10050771, NetworkKind::kDegraded, make_timing_variant(timing_index)).violations)
      ADD_FAILURE() << "timing " << timing_index << ": " << violation.message;
  }
}

// Three uplink loss bursts in a row hit one loss report, and the router has only 4 MiB of cache.
TEST(LossScenarioTest, LostLossReportsDoNotMakeTheRouterShedTheClient) {
  spdlog::set_level(spdlog::level::critical);
  for (const Violation& violation : check_seed(16175).violations) ADD_FAILURE() << violation.message;
}

// Loss bursts slow two faces on private links, which then report their rates as shared.
TEST(LossScenarioTest, FalseFairRateDoesNotLimitAFlowThatStartedAlone) {
  spdlog::set_level(spdlog::level::critical);
  for (const uint64_t seed : {300459U, 301381U, 400838U}) {
    for (const Violation& violation : check_seed(seed).violations) ADD_FAILURE() << violation.message;
  }
}

// A loss burst hits the first packets on an access link with jitter.
TEST(LossScenarioTest, EarlyLossBurstDoesNotDoubleTheTime) {
  spdlog::set_level(spdlog::level::critical);
  for (const uint64_t seed : {8013596U, 9202855U, 9203689U, 9205011U}) {
    for (const Violation& violation : check_seed(seed).violations) ADD_FAILURE() << violation.message;
  }
}

TEST(LossScenarioTest, BothVariantsHaveTheSameLinks) {
  for (uint64_t seed = 0; seed < kSeedsPerTest; ++seed) {
    const auto lossy =
        parse_scenario(generate_loss_scenario(seed, PacketLoss::kUpToTenPercent))->links.back();
    const auto loss_free = parse_scenario(generate_loss_scenario(seed, PacketLoss::kNone))->links.back();
    EXPECT_GT(lossy.parameters.downlink.loss_rate, loss_free.parameters.downlink.loss_rate);
    EXPECT_EQ(lossy.parameters.downlink.rate_bps, loss_free.parameters.downlink.rate_bps);
  }
}

/// Uses the seeds that FixedSeedTest shows to pass without a planted bug. `first_seed` only shortens the
/// search for a bug that few of them expose.
bool is_violation_found(Property property, const SimulationOptions& options, uint64_t first_seed = 0) {
  spdlog::set_level(spdlog::level::critical);
  for (uint64_t index = 0; index < kFixedSeedCount; ++index) {
    const uint64_t seed = (first_seed + index) % kFixedSeedCount;
    const auto result = property == Property::kLossTolerance
                            ? check_seed(seed, options)
                            : check_fault_scenario(seed, NetworkKind::kPrivate, options);
    if (std::ranges::count(result.violations, property, &Violation::property) > 0) return true;
  }
  return false;
}

/// Makes `operation` report success without effect on the paths that contain the regular expression
/// `pattern`.
SimulationOptions skip_disk_operation(DiskOperation operation, const std::string& pattern) {
  return {.configure_disk = [=](size_t, SimulatedFileSystem& disk) {
    disk.set_fault_injector([=](DiskOperation current_operation, const std::filesystem::path& path) {
      const bool is_skipped =
          current_operation == operation && testing::Value(path.native(), testing::ContainsRegex(pattern));
      return is_skipped ? DiskFault::kSkip : DiskFault::kNone;
    });
  }};
}

/// Halves its rate at every loss.
class LossBasedController final : public CongestionController {
 public:
  bool handle_data(TimePoint /*now*/, const DataArrival& arrival) override {
    const bool has_loss = arrival.sequence_number > next_sequence_number_;
    next_sequence_number_ = arrival.sequence_number + 1;
    rate_pps_ = std::clamp(has_loss ? rate_pps_ / 2 : rate_pps_ + 1, 50.0, 500.0);
    return false;
  }
  void handle_rtt_sample(TimePoint /*now*/, Duration /*rtt*/) override {}
  void handle_outage_end(TimePoint /*now*/) override {}
  SendAllowance update_allowance(TimePoint /*now*/) override { return {rate_pps_, 200, 1, 20ms}; }
  [[nodiscard]] double get_delivery_rate_pps() const override { return rate_pps_; }
  [[nodiscard]] bool is_in_startup() const override { return false; }
  [[nodiscard]] double get_loss_rate() const override { return 0; }

 private:
  double rate_pps_ = 500;
  uint64_t next_sequence_number_ = 0;
};

TEST(PlantedBugTest, IntegrityFailsIfTheClientWritesAfterVerifying) {
  const auto configure_disk = [](size_t, SimulatedFileSystem& disk) {
    disk.set_fault_injector([&disk](DiskOperation operation, const std::filesystem::path& path) {
      // The client verifies the file once more after its rename, and then syncs the directory.
      if (operation == DiskOperation::kSyncDirectory && path == "/" && disk.get_status("/output").value()) {
        EXPECT_TRUE(disk.open_file("/output", OpenMode::kReadWrite).value()->write_at(0, Bytes(8)));
      }
      return DiskFault::kNone;
    });
  };
  EXPECT_TRUE(is_violation_found(Property::kIntegrity, {.configure_disk = configure_disk}));
}

TEST(PlantedBugTest, DurabilityFailsIfOriginsDoNotSyncContent) {
  EXPECT_TRUE(
      is_violation_found(Property::kDurability, skip_disk_operation(DiskOperation::kSyncData, ".data")));
}

TEST(PlantedBugTest, DurabilityFailsIfOriginsDoNotSyncTheRecordDirectory) {
  EXPECT_TRUE(is_violation_found(Property::kDurability,
                                 skip_disk_operation(DiskOperation::kSyncDirectory, "records|mirror"), 69));
}

TEST(PlantedBugTest, FaultToleranceFailsIfTheClientTimesOutEarly) {
  EXPECT_TRUE(
      is_violation_found(Property::kFaultTolerance,
                         {.configure_fetch = [](size_t, FetchOptions& options) { options.timeout = 1s; }}));
}

TEST(PlantedBugTest, LossToleranceFailsWithLossBasedCongestionControl) {
  const auto configure_fetch = [](size_t, FetchOptions& options) {
    options.faces.hooks.make_controller = [](auto...) { return std::make_unique<LossBasedController>(); };
  };
  EXPECT_TRUE(is_violation_found(Property::kLossTolerance, {.configure_fetch = configure_fetch}));
}

TEST(PlantedBugTest, ExplicitFailureFailsIfTheClientTimesOutLate) {
  EXPECT_TRUE(
      is_violation_found(Property::kExplicitFailure,
                         {.configure_fetch = [](size_t, FetchOptions& options) { options.timeout *= 2; }}));
}

TEST(PlantedBugTest, ExplicitFailureFailsIfSuccessLeavesNoOutputFile) {
  EXPECT_TRUE(
      is_violation_found(Property::kExplicitFailure, skip_disk_operation(DiskOperation::kRename, "output")));
}

TEST(PlantedBugTest, QuarantineFailsIfAFaultFreeRouterMarksWrongSlicesAsVerified) {
  CorruptionControl control{.probability = 0.001};
  const auto configure_router = [&](size_t, RouterOptions& options) {
    if (options.faces.hooks.payload_mode == PayloadMode::kOmitted) return;
    options.faces.hooks.wrap_source = [&](auto source) {
      return make_corrupting_source(std::move(source), control);
    };
  };
  EXPECT_TRUE(is_violation_found(Property::kQuarantine, {.configure_router = configure_router}));
}

TEST(PlantedBugTest, LivenessFailsIfARestartedRouterCannotAuthenticate) {
  std::set<size_t> started_routers;
  SimulationOptions options;
  options.configure_router = [&](size_t host_index, RouterOptions& router) {
    if (!started_routers.insert(host_index).second)
      router.faces.identity = enroll_self({router.faces.random_seed}, Role::kRouter);
  };
  for (uint64_t seed = 0; seed < kFixedSeedCount; ++seed) {
    started_routers.clear();
    const Observation observation = observe_fault_scenario(
        parse_scenario(generate_fault_scenario(seed, NetworkKind::kPrivate)).value(), options);
    if (std::ranges::count(check_fault_run(observation), Property::kLiveness, &Violation::property) > 0)
      return;
  }
  FAIL() << "no seed violates liveness";
}

/// Stands for an origin that accepts Interests and never answers them.
class EmptySource final : public SliceSource {
 public:
  [[nodiscard]] bool is_verified() const override { return false; }
  [[nodiscard]] StripeCounts get_ranks() const override { return {}; }
  void encode_slices(StripeIndex /*stripe*/, std::span<const SliceOutput> /*outputs*/) const override {}
};

TEST(PlantedBugTest, TablesDoNotDrainIfOriginsLeaveInterestsWaiting) {
  const auto configure_origin = [](size_t, OriginOptions& options) {
    options.faces.hooks.wrap_source = [](const auto&) { return std::make_shared<EmptySource>(); };
  };
  EXPECT_TRUE(is_violation_found(Property::kDrainedTables, {.configure_origin = configure_origin}));
}

}  // namespace
}  // namespace rankcast::testbed
