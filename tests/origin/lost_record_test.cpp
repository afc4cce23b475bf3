// A router that was paused during a restore of all origins returns a release time that the restore has lost.
#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

constexpr uint64_t kLostTime = 5'000'000'000'000'000;
constexpr uint64_t kPostponedTime = 6'000'000'000'000'000;

/// All origins have been restored once.
class LostRecordTest : public testing::Test, public ReleaseFixture {
 protected:
  LostRecordTest() : ReleaseFixture(3) {}

  void SetUp() override {
    for (const size_t index : all_origins) {
      cluster.get_origin(index).options.get_unix_time = [this, index](TimePoint /*now*/) {
        return get_unix_time() + (clock_offsets[index] / 1us);
      };
    }
    cluster.enable_witnesses();
    const ReleaseKey key = derive_release_key(kTestPrivateKey, kTestName, {});
    TestPublisher& publisher = cluster.add_publisher(encrypt_frame(key, make_content(1000)), all_origins);
    publisher.options.embargo_salt = Digest{};
    publisher.options.timestamp = get_unix_time();
    ASSERT_THAT(cluster.finish_publish(publisher), is_success());
    back_up_stores();
    restore_stores();
    router_host = add_router(all_origins);
  }

  [[nodiscard]] uint64_t get_unix_time() const { return cluster.get_timestamp() + (500'000h / 1us); }

  void back_up_stores() {
    network.run_for(1s);
    for (const size_t index : all_origins) backups.at(index).copy_from(cluster.get_origin(index).disk);
  }

  void restore_store(size_t index) {
    cluster.stop_origin(index);
    cluster.get_origin(index).disk.copy_from(backups.at(index));
  }

  void restore_stores() {
    for (const size_t index : all_origins) restore_store(index);
    recover_origins();
  }

  void recover_origins() {
    for (const size_t index : all_origins) cluster.restart_origin(index);
    EXPECT_THAT(cluster.recover_history(all_origins), is_success());
    network.run_for(1s);
  }

  void restart_origins(const OriginIndexes& indexes) {
    for (const size_t index : indexes) cluster.restart_origin(index);
    for (const size_t index : indexes) EXPECT_TRUE(cluster.wait_until_voting(index));
    network.run_for(1s);
  }

  void schedule_release(uint64_t release_time, const OriginIndexes& indexes = {0, 1, 2}) {
    EXPECT_THAT(
        cluster.change_name(make_release_request({kTestName}, release_time, kTestPrivateKey), indexes),
        is_success());
  }

  void pause_router_after_schedules() {
    for (const uint64_t offset : {2, 1, 0}) schedule_release(kLostTime + offset);
    network.run_for(1s);
    network.pause_node(router_host);
  }

  void resume_router() {
    network.resume_node(router_host);
    network.run_for(20s);
  }

  /// The origin starts while the others are down, so the router is its first neighbor.
  void start_origin_beside_router(size_t index) {
    for (const size_t other_index : all_origins) cluster.stop_origin(other_index);
    cluster.restart_origin(index);
    resume_router();
    for (const size_t other_index : all_origins) {
      if (other_index != index) cluster.restart_origin(other_index);
    }
    network.run_for(20s);
  }

  void expect_release_time(uint64_t expected_time) {
    for (const HostId host : {router_host, add_router(all_origins)}) {
      const Manifest manifest = resolve_name(kTestName, host, {EmbargoPolicy::kAccept}).value();
      EXPECT_TRUE(manifest.is_embargoed());
      EXPECT_EQ(manifest.get_scheduled_time(), expected_time);
    }
  }

  std::map<size_t, Duration> clock_offsets;
  std::array<SimulatedFileSystem, 3> backups;
  HostId router_host{};
};

TEST_F(LostRecordTest, PostponementSurvivesAWrongClock) {
  pause_router_after_schedules();
  clock_offsets = {{1, -2h}, {2, 2h}};
  restore_stores();
  cluster.stop_origin(2);
  schedule_release(kPostponedTime, {0, 1});
  restart_origins({2});
  restart_origins({0});
  resume_router();
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, PostponementSurvivesTheMoveOfEveryStore) {
  pause_router_after_schedules();
  restore_stores();
  schedule_release(kPostponedTime);
  for (const size_t index : all_origins) {
    back_up_stores();
    restore_store(index);
    restart_origins({index});
  }
  resume_router();
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, PostponementSurvivesAnOriginThatHasMissedIt) {
  pause_router_after_schedules();
  restore_stores();
  cluster.stop_origin(2);
  schedule_release(kPostponedTime, {0, 1});
  start_origin_beside_router(2);
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, PostponementSurvivesALostUnpublishAtAnOriginThatHasMissedIt) {
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  network.run_for(1s);
  network.pause_node(router_host);
  restore_stores();
  cluster.stop_origin(2);
  schedule_release(kPostponedTime, {0, 1});
  start_origin_beside_router(2);
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, LostUnpublishReturnsIfTheNameHasNotChanged) {
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  network.run_for(1s);
  network.pause_node(router_host);
  for (const size_t index : all_origins) restore_store(index);
  start_origin_beside_router(2);
  EXPECT_THAT(cluster.recover_history(all_origins), is_success());
  EXPECT_THAT(resolve_name(kTestName, add_router(all_origins), {EmbargoPolicy::kAccept}),
              has_error(ErrorCode::kNotFound, ""));
}

TEST_F(LostRecordTest, PostponementSurvivesTheLogOfARunThatOnlyTheRouterStillReaches) {
  pause_router_after_schedules();
  restore_stores();
  schedule_release(kPostponedTime);
  cluster.stop_origin(2);
  resume_router();
  restart_origins({2});
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, PostponementSurvivesAnEmptyStore) {
  pause_router_after_schedules();
  restore_stores();
  schedule_release(kPostponedTime);
  cluster.stop_origin(2);
  cluster.get_origin(2).disk = {};
  start_origin_beside_router(2);
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, PostponementSurvivesTheRestoreOfOneStore) {
  pause_router_after_schedules();
  restore_stores();
  schedule_release(kPostponedTime);
  restore_store(2);
  start_origin_beside_router(2);
  expect_release_time(kPostponedTime);
}

TEST_F(LostRecordTest, SuccessorOfTheBackupStaysLostIfItsRouterReturnsAfterTheRecovery) {
  schedule_release(kLostTime - 1);
  back_up_stores();
  pause_router_after_schedules();
  restore_stores();
  back_up_stores();
  restore_store(1);
  for (const size_t index : {1, 0, 2}) restart_origins({index});
  resume_router();
  expect_release_time(kLostTime - 1);
}

TEST_F(LostRecordTest, SuccessorOfTheBackupReturnsThroughTheOnlyOriginThatARouterReaches) {
  network.stop_node(router_host);
  routers.clear();
  router_host = add_router({2});
  schedule_release(kLostTime - 1);
  back_up_stores();
  pause_router_after_schedules();
  for (const size_t index : all_origins) restore_store(index);
  for (const size_t index : all_origins) cluster.restart_origin(index);
  resume_router();
  recover_origins();
  expect_release_time(kLostTime);
}

TEST_F(LostRecordTest, SuccessorOfTheBackupReturnsBeforeItsReleaseTimeTakesEffect) {
  schedule_release(get_unix_time() + (15s / 1us));
  back_up_stores();
  pause_router_after_schedules();
  for (const size_t index : all_origins) restore_store(index);
  start_origin_beside_router(2);
  EXPECT_THAT(cluster.recover_history(all_origins), is_success());
  network.stop_node(router_host);
  routers.clear();
  router_host = add_router(all_origins);
  expect_release_time(kLostTime);
}

}  // namespace
}  // namespace rankcast::testbed
