// Stores that are restored from a backup of a running origin, whose records can be newer than its content
// files.
#include <nlohmann/json.hpp>

#include "origin/executor_queues.hpp"
#include "store/store_paths.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

class RestoreTest : public testing::Test {
 protected:
  /// Stops origin 0, and replaces its files by copies.
  SimulatedFileSystem& restore_files() {
    cluster.stop_origin(0);
    SimulatedFileSystem backup;
    backup.copy_from(cluster.get_origin(0).disk);
    cluster.get_origin(0).disk.copy_from(backup);
    return cluster.get_origin(0).disk;
  }

  bool is_ready() {
    return cluster.get_metric(0, "rankcast_origin_voting") > 0 &&
           cluster.get_metric(0, "rankcast_origin_replication_backlog") == 0;
  }

  void expect_copy_once_ready() {
    cluster.restart_origin(0);
    ASSERT_TRUE(cluster.wait_until([&] { return is_ready(); }));
    cluster.wipe_origin(1);
    EXPECT_TRUE(cluster.serves_content({0}, content));
  }

  OriginCluster cluster{2};
  Bytes content = make_content(600'000);
  Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  std::filesystem::path payload_path = get_payload_path(kStoreDirectory, manifest.content_id);
};

TEST_F(RestoreTest, MissingContentIsCopiedBeforeTheOriginIsReady) {
  ASSERT_THAT(restore_files().remove_file(payload_path), is_success());
  expect_copy_once_ready();
}

TEST_F(RestoreTest, ContentWithAHoleIsRepairedBeforeTheOriginIsReady) {
  restore_files();
  cluster.corrupt_file(0, payload_path, 300'000);
  expect_copy_once_ready();
}

TEST_F(RestoreTest, TruncatedContentOfAnIntactStoreIsRepairedBeforeTheOriginIsReady) {
  cluster.stop_origin(0);
  ASSERT_THAT(cluster.get_origin(0).disk.write_file(payload_path, ByteSpan(content).first(500'000)),
              is_success());
  expect_copy_once_ready();
}

TEST_F(RestoreTest, RestartDoesNotSkipTheVerification) {
  restore_files();
  cluster.corrupt_file(0, payload_path, 300'000);
  cluster.restart_origin(0);
  expect_copy_once_ready();
  EXPECT_FALSE(cluster.get_origin(0).disk.read_file(get_unverified_marker_path(kStoreDirectory)));
}

TEST_F(RestoreTest, CloneOfADiskWithoutItsIdentityIsNotIntact) {
  for (const size_t index : {0, 1}) cluster.stop_origin(index);
  SimulatedFileSystem& disk = cluster.get_origin(0).disk;
  disk.copy_from(cluster.get_origin(1).disk, CopyKind::kSnapshot);
  ASSERT_THAT(disk.remove_file(std::filesystem::path(kStoreDirectory) / "identity"), is_success());
  cluster.restart_origin(0);
  EXPECT_EQ(cluster.get_origin(0).node->get_status().at("voting").at("state"), "incomplete");
}

TEST_F(RestoreTest, LoneRestoredHolderServesItsContent) {
  restore_files();
  cluster.stop_origin(1);
  cluster.restart_origin(0);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  EXPECT_EQ(cluster.get_metric(0, "rankcast_origin_replication_backlog"), 0);
}

/// Holds back the tasks that verify content until resume_scrubbing().
class ScrubDeferringExecutor final : public Executor {
 public:
  explicit ScrubDeferringExecutor(Executor& executor) : executor_(&executor) {}

  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override {
    if (is_deferring_ && queue_index == kScrubQueue) {
      tasks_.emplace_back(std::move(work), std::move(completion));
    } else {
      executor_->submit_task(queue_index, std::move(work), std::move(completion));
    }
  }

  void resume_scrubbing() {
    is_deferring_ = false;
    for (const auto& [work, completion] : std::exchange(tasks_, {}))
      submit_task(kScrubQueue, work, completion);
  }

 private:
  Executor* executor_;
  bool is_deferring_ = true;
  std::vector<std::pair<std::function<void()>, std::function<void(TimePoint)>>> tasks_;
};

TEST(RestoredContentTest, IsVerifiedForANameWhoseRecordIsNotDurableYet) {
  OriginCluster cluster(3);
  Network& network = cluster.get_network();
  const Bytes content = make_content(1000);
  const Manifest manifest = cluster.publish_content(content, {0, 1}, "/old").value();
  cluster.stop_origin(0);
  ASSERT_THAT(cluster.publish_content(content, {1, 2}), is_success());
  ASSERT_THAT(cluster.unpublish_name({"/old"}, {1, 2}), is_success());

  TestOrigin& origin = cluster.get_origin(0);
  SimulatedFileSystem backup;
  backup.copy_from(origin.disk);
  origin.disk.copy_from(backup);
  cluster.corrupt_file(0, get_payload_path(kStoreDirectory, manifest.content_id), 500);
  cluster.fail_record_writes(0, ".publication");
  ScrubDeferringExecutor executor(network.get_executor(origin.host));
  origin.options.faces = cluster.make_face_options(Role::kOrigin);
  origin.node = OriginNode::open(origin.options, origin.disk, executor).value();
  network.start_node(origin.host, *origin.node);
  network.run_for(500ms);
  executor.resume_scrubbing();
  network.run_for(100ms);
  origin.disk.set_fault_injector({});
  EXPECT_TRUE(cluster.wait_until([&] {
    return cluster.get_metric(0, "rankcast_origin_voting") > 0 &&
           cluster.get_metric(0, "rankcast_origin_replication_backlog") == 0;
  }));
  for (const size_t index : {1, 2}) cluster.stop_origin(index);
  EXPECT_TRUE(cluster.serves_content({0}, content));
  cluster.stop_origin(0);
}

}  // namespace
}  // namespace rankcast::testbed
