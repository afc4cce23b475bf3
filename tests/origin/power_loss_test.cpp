// Promise P2 under a fault at every single disk operation of a publish.
#include "store/store.hpp"
#include "store/store_paths.hpp"
#include "testbed/import/in_memory_manifest.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

using Path = std::filesystem::path;

/// Three data generations and one hash page.
constexpr size_t kContentBytes = (2 * kGenerationBytes) + 5000;

enum class Fault : uint8_t {
  kPowerLoss,            ///< Both origins lose every unsynced change.
  kPartialPowerLoss,     ///< Both origins lose a random half of the unsynced changes.
  kSinglePowerLoss,      ///< Only the origin that performs the operation loses power.
  kPowerLossEverywhere,  ///< The publisher is killed too, and is run again.
  kProcessKill,          ///< Unsynced changes stay visible, but are still not durable.
  kIoError,
};

/// Cuts the power of both origins now, and then has each one serve alone through a cold router,
/// without a repair.
testing::AssertionResult check_durability(OriginCluster& cluster, const Bytes& content) {
  for (const size_t index : {0, 1}) {
    cluster.stop_origin(index);
    cluster.get_origin(index).disk.cut_power();
  }
  for (const size_t index : {0, 1}) {
    cluster.restart_origin(index);
    if (auto result = cluster.serves_content({index}, content); !result)
      return result << " (origin " << index << ")";
    if (cluster.get_metric(index, "rankcast_origin_read_failures_total") > 0)
      return testing::AssertionFailure() << "the stored copy was damaged (origin " << index << ")";
    cluster.stop_origin(index);
  }
  return testing::AssertionSuccess();
}

/// One publish with a fault at the disk operation with a given index, counted over both origins.
class FaultyPublish {
 public:
  FaultyPublish(Fault fault, size_t operation_index, uint64_t seed)
      : fault_(fault), random_(seed + (operation_index << 8)), cluster_(2, seed) {
    for (const size_t index : {0, 1}) {
      cluster_.get_origin(index).disk.set_fault_injector(
          [this, index, operation_index](DiskOperation operation, const Path& /*path*/) {
            if (operation != DiskOperation::kRead && operation_count_++ == operation_index)
              return start_fault(index);
            return is_halted_[index] ? DiskFault::kIoError : DiskFault::kNone;
          });
    }
    cluster_.get_network().set_packet_filter([this](const SentPacket& packet) {
      const auto index = static_cast<size_t>(packet.source);
      return index >= is_halted_.size() || !is_halted_[index];
    });
  }

  /// Returns false if the publish has fewer operations than the index of the fault.
  bool run_publish() {
    TestPublisher* publisher = &cluster_.start_publisher(cluster_.add_publisher(content_, {0, 1}));
    cluster_.wait_until([&] { return has_fault_started_ || publisher->node->get_result(); });
    if (!has_fault_started_) return false;
    restart_halted_origins();
    if (fault_ == Fault::kPowerLossEverywhere) cluster_.get_network().stop_node(publisher->host);
    if (fault_ == Fault::kPowerLossEverywhere ||
        (fault_ == Fault::kIoError && !cluster_.finish_publish(*publisher))) {
      expect_two_copies_if_served();
      publisher = &cluster_.add_publisher(content_, {0, 1});
    }
    EXPECT_THAT(cluster_.finish_publish(*publisher), is_success());
    EXPECT_TRUE(check_durability(cluster_, content_));
    return true;
  }

 private:
  DiskFault start_fault(size_t origin_index) {
    has_fault_started_ = true;
    is_halted_[origin_index] = fault_ != Fault::kIoError;
    is_halted_[1 - origin_index] = fault_ != Fault::kIoError && fault_ != Fault::kSinglePowerLoss;
    return DiskFault::kIoError;
  }

  void restart_halted_origins() {
    for (const size_t index : {0, 1}) {
      if (!std::exchange(is_halted_[index], false)) continue;
      cluster_.stop_origin(index);
      if (fault_ != Fault::kProcessKill) {
        cluster_.get_origin(index).disk.cut_power(
            fault_ == Fault::kPartialPowerLoss ? std::optional(random_()) : std::nullopt);
      }
      cluster_.restart_origin(index);
    }
    expect_two_copies_if_served();
  }

  void expect_two_copies_if_served() {
    const ContentId content_id = make_manifest(kTestName, 1, content_, kTestPrivateKey).content_id;
    if (!cluster_.get_origin(0).node->holds_content(content_id) &&
        !cluster_.get_origin(1).node->holds_content(content_id))
      return;
    for (const size_t index : {0, 1}) {
      EXPECT_TRUE(cluster_.get_origin(index).disk.read_file(get_payload_path(kStoreDirectory, content_id)) ==
                  content_);
    }
  }

  Fault fault_;
  Random random_;
  Bytes content_ = make_content(kContentBytes);
  size_t operation_count_ = 0;
  bool has_fault_started_ = false;
  std::array<bool, 2> is_halted_{};  ///< A halted origin changes no file and sends no packet.
  OriginCluster cluster_;
};

void inject_at_every_operation(Fault fault, uint64_t seed = 1) {
  size_t operation_index = 0;
  for (; !testing::Test::HasFailure(); ++operation_index) {
    SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_index));
    if (!FaultyPublish(fault, operation_index, seed).run_publish()) break;
  }
  EXPECT_GE(operation_index, 30);
  testing::Test::RecordProperty("operation_count", static_cast<int>(operation_index));
}

TEST(PowerLossTest, BothOriginsAtEveryOperation) { inject_at_every_operation(Fault::kPowerLoss); }
TEST(PowerLossTest, OneOriginAtEveryOperation) { inject_at_every_operation(Fault::kSinglePowerLoss); }
TEST(PowerLossTest, OriginsAndPublisherAtEveryOperation) {
  inject_at_every_operation(Fault::kPowerLossEverywhere);
}
TEST(PowerLossTest, AfterAProcessKillAtEveryOperation) { inject_at_every_operation(Fault::kProcessKill); }
TEST(PowerLossTest, AfterAnIoErrorAtEveryOperation) { inject_at_every_operation(Fault::kIoError); }

/// The parameter is the seed that selects the writes which survive.
class TornWritePowerLossTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TornWritePowerLossTest, AtEveryOperation) {
  inject_at_every_operation(Fault::kPartialPowerLoss, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, TornWritePowerLossTest, testing::Range<uint64_t>(1, 5));

TEST(PowerLossTest, AtTheAcknowledgement) {
  OriginCluster cluster(2);
  const Bytes content = make_content(kContentBytes);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  EXPECT_TRUE(check_durability(cluster, content));
}

/// The parameter is a regular expression for the end of the paths whose fsync one origin omits.
class OmittedSyncTest : public testing::TestWithParam<std::string> {};

TEST_P(OmittedSyncTest, FailsTheDurabilityCheck) {
  OriginCluster cluster(2);
  cluster.stop_origin(1);
  SimulatedFileSystem& disk = cluster.get_origin(1).disk = {};
  disk.set_fault_injector([](DiskOperation operation, const Path& path) {
    const bool is_sync = operation == DiskOperation::kSyncData || operation == DiskOperation::kSyncDirectory;
    return is_sync && testing::Value(path.string(), testing::ContainsRegex(GetParam() + "$"))
               ? DiskFault::kSkip
               : DiskFault::kNone;
  });
  cluster.restart_origin(1);
  const Bytes content = make_content(kContentBytes);
  ASSERT_THAT(cluster.publish_content(content, {0, 1}), is_success());
  EXPECT_THAT(check_durability(cluster, content).message(), testing::HasSubstr("(origin 1)"));
}

INSTANTIATE_TEST_SUITE_P(EverySync, OmittedSyncTest,
                         testing::Values(".data", ".hashes", "/content", "/(records|mirror)/record.tmp",
                                         "/(records|mirror)", "/var/store", "/var"));

}  // namespace
}  // namespace rankcast::testbed
