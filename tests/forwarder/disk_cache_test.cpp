// The disk tier and prefetching.
#include "forwarder/disk_cache_format.hpp"
#include "forwarder/prefetch_node.hpp"
#include "tests/forwarder/router_network.hpp"
#include "wire/crc32c.hpp"

namespace rankcast {
namespace {

constexpr const char* kIndexPath = "/cache/rankcast-cache.index";
constexpr const char* kDataPath = "/cache/rankcast-cache.data";
constexpr const char* kStoredRecordsPath = "/cache/rankcast-cache.records";

/// The content has 10 MiB, the memory tier 4 MiB and the disk tier 16 MiB.
class DiskCacheTest : public RouterNetworkTest {
 public:
  /// Returns the copies of the content that the router pulls from the origin during one fetch.
  double measure_fetch_copies() {
    const double earlier_copies = count_copies(router.links);
    add_client({{router.host, kAccessLink}});
    complete_fetches();
    return count_copies(router.links) - earlier_copies;
  }

  void modify_file(const char* path, const std::function<void(Bytes&)>& modify_contents) {
    Bytes contents = router_disk.read_file(path).value();
    modify_contents(contents);
    ASSERT_TRUE(router_disk.write_file(path, contents));
    restart_router(router);
  }

  Result<> run_prefetch(const std::string& name, const FaceTableOptions& face_options) {
    const testbed::HostId host = network.add_host();
    network.add_link(host, router.host);
    PrefetchNode node({face_options, network.get_address(router.host), name, 3s});
    network.start_node(host, node);
    network.run_until([&] { return node.get_result().has_value(); }, 60s);
    network.stop_node(host);
    return node.get_result().value().map(
        [&] { EXPECT_EQ(node.get_progress().cached_bytes, manifest.size_bytes); });
  }

  TestRouter& router =
      add_router({{add_origin(40)}},
                 {.cache_size_bytes = 4 << 20,
                  .disk_cache = DiskCacheOptions{.directory = "/cache", .capacity_bytes = 16 << 20}});
};

TEST_F(DiskCacheTest, ServesContentLargerThanMemoryAndRestartsWarm) {
  EXPECT_GT(measure_fetch_copies(), 1);
  EXPECT_LT(measure_fetch_copies(), 0.01);
  restart_router(router);
  EXPECT_LT(measure_fetch_copies(), 0.01);
  EXPECT_GE(router.get_metric("rankcast_disk_cache_hits_total"), 41);
}

TEST_F(DiskCacheTest, RefetchesOnlyCorruptSlot) {
  measure_fetch_copies();
  modify_file(kDataPath, [](Bytes& contents) { contents[(20 * kGenerationBytes) + 5] ^= 1; });
  EXPECT_LT(measure_fetch_copies(), 0.04);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_corrupt_total"), 1);
  EXPECT_LT(measure_fetch_copies(), 0.01);
}

/// Damages each slot in place, after reads have replaced its hash by a checksum.
class VerifiedSlotTest : public DiskCacheTest {
 public:
  void damage_slots(ByteSpan difference) {
    for (int count = 0; count < 3; ++count) measure_fetch_copies();
    const auto file = router_disk.open_file(kDataPath, OpenMode::kReadWriteOrCreate).value();
    for (uint64_t slot_index = 10; slot_index < 30; ++slot_index) {
      Bytes bytes(difference.size());
      ASSERT_TRUE(file->read_at(slot_index * kGenerationBytes, bytes));
      std::ranges::transform(bytes, difference, bytes.begin(), std::bit_xor{});
      ASSERT_TRUE(file->write_at(slot_index * kGenerationBytes, bytes));
    }
  }
};

TEST_F(VerifiedSlotTest, DamageNeverReachesAConsole) {
  damage_slots(std::array<uint8_t, 1>{1});
  const TestClient& client = add_client({{router.host, kAccessLink}});
  complete_fetches();
  EXPECT_EQ(client.node->get_counters().verification_failures, 0);
  EXPECT_GT(router.get_metric("rankcast_disk_cache_corrupt_total"), 0);
}

TEST_F(VerifiedSlotTest, MismatchReportRevealsDamageThatKeepsTheChecksum) {
  const std::array<uint8_t, 5> crc_polynomial{0xF1, 0x76, 0xEC, 0x05, 0x01};
  ASSERT_EQ(compute_crc32c(crc_polynomial, 0), 0);
  damage_slots(crc_polynomial);
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 40; ++index) probe.report_mismatch(get_key(index));
  network.run_for(500ms);
  const TestClient& client = add_client({{router.host, kAccessLink}});
  complete_fetches();
  EXPECT_EQ(client.node->get_counters().verification_failures, 0);
  EXPECT_GT(router.get_metric("rankcast_disk_cache_corrupt_total"), 0);
}

/// Holds all tasks until resume_tasks().
class BlockedExecutor final : public Executor {
 public:
  explicit BlockedExecutor(Executor& executor) : executor_(&executor) {}

  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override {
    tasks_.emplace_back(queue_index, std::move(work), std::move(completion));
    if (!is_blocked_) resume_tasks();
  }

  void resume_tasks() {
    is_blocked_ = false;
    for (auto& [queue_index, work, completion] : std::exchange(tasks_, {}))
      executor_->submit_task(queue_index, std::move(work), std::move(completion));
  }

 private:
  Executor* executor_;
  std::vector<std::tuple<size_t, std::function<void()>, std::function<void(TimePoint)>>> tasks_;
  bool is_blocked_ = true;
};

TEST_F(DiskCacheTest, IsBypassedWhileTheDiskDoesNotRespond) {
  measure_fetch_copies();
  BlockedExecutor executor(network.get_executor(router.host));
  router.options.disk_cache->executor = &executor;
  restart_router(router);
  const TimePoint start_time = network.get_time();
  EXPECT_GT(measure_fetch_copies(), 1);
  EXPECT_LT(to_seconds(network.get_time() - start_time), 5);  // The access link needs 1.8 s.
  executor.resume_tasks();
  network.run_for(100ms);
  EXPECT_LT(measure_fetch_copies(), 0.01);
}

TEST_F(DiskCacheTest, StoresTheHashPageThatNoConsoleHasRequested) {
  ProbeNode& probe = add_probe(router);
  for (GenerationIndex index = 0; index < 40; ++index) {
    probe.send_interest({get_key(index)});
    network.run_for(50ms);
  }
  restart_router(router);
  EXPECT_LT(measure_fetch_copies(), 0.01);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_writes_total"), 0);
}

TEST_F(DiskCacheTest, DetectsSwappedIndexRecords) {
  measure_fetch_copies();
  modify_file(kIndexPath, [](Bytes& contents) {
    const auto record = contents.begin() + kDiskHeaderBytes + (20 * kSlotRecordBytes);
    std::swap_ranges(record, record + kSlotRecordBytes, record + kSlotRecordBytes);
  });
  measure_fetch_copies();
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_corrupt_total"), 2);
}

TEST_F(DiskCacheTest, DiscardsRecordsWithTheLargestOrARepeatedIndex) {
  measure_fetch_copies();
  const double generation_count = router.get_metric("rankcast_disk_cache_generations");
  modify_file(kIndexPath, [](Bytes& contents) {
    const auto record = contents.begin() + kDiskHeaderBytes + (20 * kSlotRecordBytes);
    std::copy_n(record - kSlotRecordBytes, kSlotRecordBytes, record + kSlotRecordBytes);
    std::fill_n(record + kDigestBytes, sizeof(GenerationIndex), 0xFF);
  });
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_generations"), generation_count - 2);
  EXPECT_LT(measure_fetch_copies(), 0.08);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_corrupt_total"), 0);
}

TEST_F(DiskCacheTest, StartsEmptyWithIndexOfAnotherVersion) {
  measure_fetch_copies();
  modify_file(kIndexPath, [](Bytes& contents) { ++contents[kDiskHeaderBytes - 1]; });
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_generations"), 0);
  EXPECT_GT(measure_fetch_copies(), 1);
}

TEST_F(DiskCacheTest, SurvivesTornWrites) {
  ASSERT_TRUE(router_disk.sync_directory("/"));
  ASSERT_TRUE(router_disk.sync_directory("/cache"));
  measure_fetch_copies();
  ASSERT_TRUE(router_disk.open_file(kIndexPath, OpenMode::kReadWrite).value()->sync_data());
  router_disk.cut_power(1);
  restart_router(router);
  measure_fetch_copies();
  EXPECT_GE(router.get_metric("rankcast_disk_cache_corrupt_total"), 40);
}

TEST_F(DiskCacheTest, ContinuesWithoutFailedDisk) {
  measure_fetch_copies();
  router_disk.set_fault_injector([](auto, const auto&) { return testbed::DiskFault::kIoError; });
  EXPECT_GT(measure_fetch_copies(), 0.5);
  EXPECT_GT(router.get_metric("rankcast_disk_cache_io_errors_total"), 0);
}

TEST_F(DiskCacheTest, RepeatsFailedErasures) {
  measure_fetch_copies();
  router_disk.set_fault_injector([](auto, const auto&) { return testbed::DiskFault::kIoError; });
  router.router->set_trust_store({});
  network.run_for(10s);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_pending_erasures"), 41);
  EXPECT_LT(router.get_metric("rankcast_disk_cache_io_errors_total"), 20);
  router_disk.set_fault_injector({});
  network.run_for(3s);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_pending_erasures"), 0);
  const Bytes data = router_disk.read_file(kDataPath).value();
  EXPECT_EQ(std::ranges::count(data, 0), data.size());
}

TEST_F(DiskCacheTest, RepeatsAFailedWriteOfTheRecords) {
  router_disk.set_fault_injector([](auto operation, const std::filesystem::path& path) {
    return operation == testbed::DiskOperation::kWrite && path.string().starts_with(kStoredRecordsPath)
               ? testbed::DiskFault::kNoSpace
               : testbed::DiskFault::kNone;
  });
  restart_router(router);
  network.run_for(10s);
  ASSERT_FALSE(router_disk.read_file(kStoredRecordsPath));
  router_disk.set_fault_injector({});
  network.run_for(6s);
  EXPECT_TRUE(router_disk.read_file(kStoredRecordsPath));
}

TEST_F(DiskCacheTest, ShrinksToSmallerCapacity) {
  measure_fetch_copies();
  router.options.disk_cache->capacity_bytes = 10 * kGenerationBytes;
  restart_router(router);
  measure_fetch_copies();
  EXPECT_LE(router_disk.read_file(kDataPath).value().size(), 10 * kGenerationBytes);
  EXPECT_EQ(router.get_metric("rankcast_disk_cache_corrupt_total"), 0);
}

TEST_F(DiskCacheTest, RefusesDirectoryOfRunningRouter) {
  EXPECT_EQ(Router::create(router.options, {}).error().code, ErrorCode::kIo);
}

using PrefetchTest = DiskCacheTest;

TEST_F(PrefetchTest, WarmsDiskTierAcrossRouterRestart) {
  network.schedule_action(network.get_time() + 200ms, [&] { restart_router(router); });
  ASSERT_TRUE(run_prefetch(kContentName, make_face_options(Role::kPublisher)));
  EXPECT_LT(measure_fetch_copies(), 0.01);
}

TEST_F(PrefetchTest, EndsWithARevocationAndLeavesNoBytes) {
  for (Duration time = 0ms; time < 1s; time += 1ms) {
    network.schedule_action(network.get_time() + time, [&] {
      if (router.get_metric("rankcast_disk_cache_generations") >= 10) router.router->set_trust_store({});
    });
  }
  EXPECT_EQ(run_prefetch(kContentName, make_face_options(Role::kPublisher)).error().code,
            ErrorCode::kNotFound);
  network.run_for(2s);
  const Bytes data = router_disk.read_file(kDataPath).value();
  EXPECT_GE(data.size(), 9 * kGenerationBytes);
  EXPECT_EQ(std::ranges::count(data, 0), data.size());
}

TEST_F(PrefetchTest, ReportsEachFailure) {
  EXPECT_EQ(run_prefetch("/unknown", make_face_options(Role::kPublisher)).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(run_prefetch("no-slash", make_face_options(Role::kPublisher)).error().code,
            ErrorCode::kInvalidArgument);
  FaceTableOptions wrong_key_options = make_face_options(Role::kPublisher);
  wrong_key_options.identity = enroll_self({}, Role::kPublisher);
  EXPECT_EQ(run_prefetch(kContentName, wrong_key_options).error().code, ErrorCode::kUntrusted);
  router.options.disk_cache.reset();
  restart_router(router);
  EXPECT_EQ(run_prefetch(kContentName, make_face_options(Role::kPublisher)).error().code, ErrorCode::kOther);
}

}  // namespace
}  // namespace rankcast
