// `rankcast recover-history` after a restore of all origins.
#include <nlohmann/json.hpp>

#include "tests/origin/release_fixture.hpp"

namespace rankcast::testbed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kStableChannel = "/studio/game/stable";
constexpr const char* kNextName = "/studio/game/next";
constexpr PrivateKey kSecondKey{{7}};

std::vector<std::string> list_record_names(const std::vector<RecordPointer>& records) {
  std::vector<std::string> names;
  names.reserve(records.size());
  for (const RecordPointer& record : records) names.push_back(record->get_name());
  return names;
}

/// kStableChannel points to kTestName, and a router has all records.
class RecoveryTest : public testing::Test, public ReleaseFixture {
 protected:
  RecoveryTest() : ReleaseFixture(3) {}

  void SetUp() override {
    ASSERT_THAT(cluster.publish_content(content, all_origins), is_success());
    set_channel(kTestName);
    router_host = add_router(all_origins);
  }

  RecordSet read_records(const std::string& name) {
    return cluster.change_name(make_read_request(name, kTestPrivateKey), all_origins).value();
  }

  uint64_t set_channel(const std::string& target_name, const std::string& channel_name = kStableChannel) {
    const NameChangeRequest request = make_channel_request(
        channel_name, {target_name}, read_records(target_name), cluster.get_timestamp(), kTestPrivateKey);
    return cluster.change_name(request, all_origins).value().get_sequence_number();
  }

  void stage_next_version() {
    TestPublisher& publisher = cluster.add_publisher(
        encrypt_frame(derive_release_key(kTestPrivateKey, kNextName, {}), content), all_origins, kNextName);
    publisher.options.embargo_salt = Digest{};
    ASSERT_THAT(cluster.finish_publish(publisher), is_success());
    const NameRecord record = make_scheduled_switch(read_records(kStableChannel), {kNextName},
                                                    read_records(kNextName), kTestPrivateKey);
    ASSERT_THAT(cluster.send_store_request(0, ScheduledSwitch{record}), is_success());
  }

  std::string get_target_after_release() {
    EXPECT_THAT(cluster.change_name(make_release_request({kNextName}, kImmediateRelease, kTestPrivateKey),
                                    all_origins),
                is_success());
    network.run_for(3s);
    return resolve_name(kStableChannel, router_host).value().name;
  }

  void trust_keys(const std::vector<PrivateKey>& private_keys) {
    TrustStore trust_store;
    for (const PrivateKey& private_key : private_keys) trust_store.add_key(derive_public_key(private_key));
    for (const size_t index : all_origins) {
      cluster.get_origin(index).options.trust_store = trust_store;
      cluster.get_origin(index).node->set_trust_store(trust_store);
    }
  }

  void back_up_stores() {
    network.run_for(1s);
    for (const size_t index : all_origins) backups.at(index).copy_from(cluster.get_origin(index).disk);
  }

  void restore_stores(const OriginIndexes& started_indexes = {0, 1, 2}) {
    network.run_for(1s);
    for (const size_t index : all_origins) {
      cluster.stop_origin(index);
      cluster.get_origin(index).disk.copy_from(backups.at(index));
    }
    for (const size_t index : started_indexes) cluster.restart_origin(index);
  }

  /// The origins start a new network before the router reports its records.
  void empty_stores() {
    network.run_for(1s);
    network.pause_node(router_host);
    for (const size_t index : all_origins) cluster.stop_origin(index);
    for (const size_t index : all_origins) cluster.wipe_origin(index);
    for (const size_t index : all_origins) ASSERT_TRUE(cluster.wait_until_voting(index));
    network.resume_node(router_host);
    network.run_for(10s);
  }

  RecoveryPlan recover_history(const RecoveryOptions& options = {}) {
    const Result<std::optional<RecoveryPlan>> plan = cluster.recover_history(all_origins, options);
    EXPECT_THAT(plan, is_success());
    return plan.value().value();
  }

  std::string get_voting_state(size_t index) {
    return cluster.get_origin(index).node->get_status().at("voting").at("state");
  }

  Bytes content = make_content(1000);
  std::array<SimulatedFileSystem, 3> backups;
  HostId router_host{};
};

TEST_F(RecoveryTest, RestoredOriginsServeAndRefuseChangesUntilTheCommand) {
  back_up_stores();
  restore_stores();
  EXPECT_THAT(cluster.unpublish_name({kTestName}, all_origins),
              has_error(ErrorCode::kUnavailable, "run `rankcast recover-history`"));
  EXPECT_TRUE(cluster.serves_content({1}, content, kStableChannel));
  EXPECT_EQ(recover_history({.is_dry_run = true}).other_records.size(), 1);
  EXPECT_EQ(get_voting_state(0), "recovering");
  recover_history();
  for (const size_t index : all_origins) EXPECT_EQ(get_voting_state(index), "current");
  EXPECT_TRUE(cluster.serves_content({1}, content, kStableChannel));
  EXPECT_THAT(cluster.publish_content(content, all_origins, kNextName), is_success());
}

TEST_F(RecoveryTest, IntactStoresNeedNoRecovery) {
  const uint64_t version = read_records(kStableChannel).get_sequence_number();
  EXPECT_FALSE(cluster.recover_history(all_origins).value());
  EXPECT_EQ(read_records(kStableChannel).get_sequence_number(), version);
}

TEST_F(RecoveryTest, ImmediateRestoresOfOneBackupGetRisingEpochsWithoutARouter) {
  network.stop_node(router_host);
  back_up_stores();
  uint64_t previous_epoch = 0;
  for (int restore_index = 0; restore_index < 3; ++restore_index) {
    for (const size_t index : all_origins) {
      cluster.stop_origin(index);
      cluster.get_origin(index).disk.copy_from(backups.at(index));
      cluster.restart_origin(index);
    }
    const uint64_t epoch = recover_history().epoch;
    EXPECT_GT(epoch, std::exchange(previous_epoch, epoch));
  }
}

TEST_F(RecoveryTest, ChannelReturnsToTheBackupIfTheContentOfItsTargetIsLost) {
  back_up_stores();
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins, kNextName), is_success());
  const uint64_t lost_version = set_channel(kNextName);
  restore_stores();
  const RecoveryPlan plan = recover_history();
  EXPECT_THAT(list_record_names(plan.lost_records), ElementsAre(kNextName, kStableChannel));
  EXPECT_THAT(plan.imported_records, IsEmpty());
  EXPECT_GT(read_records(kStableChannel).get_sequence_number(), lost_version);
  EXPECT_EQ(resolve_name(kStableChannel, router_host).value().name, kTestName);
  EXPECT_THAT(resolve_name(kNextName, router_host), has_error(ErrorCode::kNotFound, ""));
}

TEST_F(RecoveryTest, LostSwitchToAStoredVersionReturns) {
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins, kNextName), is_success());
  back_up_stores();
  set_channel(kNextName);
  restore_stores();
  EXPECT_THAT(list_record_names(recover_history().imported_records), ElementsAre(kStableChannel));
  EXPECT_EQ(resolve_name(kStableChannel, add_router(all_origins)).value().name, kNextName);
}

TEST_F(RecoveryTest, LostPublishOfOtherBytesWithdrawsTheRestoredContent) {
  back_up_stores();
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins), is_success());
  restore_stores();
  recover_history();
  EXPECT_THAT(resolve_name(kTestName, add_router(all_origins)), has_error(ErrorCode::kNotFound, ""));
}

TEST_F(RecoveryTest, WithdrawnChannelStaysWithdrawn) {
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  ASSERT_THAT(cluster.publish_content(content, all_origins), is_success());
  back_up_stores();
  restore_stores();
  recover_history();
  EXPECT_THAT(resolve_name(kTestName, router_host), is_success());
  EXPECT_THAT(resolve_name(kStableChannel, router_host), has_error(ErrorCode::kNotFound, ""));
}

TEST_F(RecoveryTest, LostChangeOfTheTargetCancelsTheScheduledSwitch) {
  stage_next_version();
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins, "/studio/game/hotfix"), is_success());
  back_up_stores();
  set_channel("/studio/game/hotfix");
  restore_stores();
  EXPECT_THAT(recover_history().switches, IsEmpty());
  EXPECT_EQ(get_target_after_release(), "/studio/game/hotfix");
}

TEST_F(RecoveryTest, LostRollbackAfterTheScheduledSwitchStays) {
  stage_next_version();
  back_up_stores();
  ASSERT_EQ(get_target_after_release(), kNextName);
  set_channel(kTestName);
  restore_stores();
  EXPECT_THAT(recover_history().switches, IsEmpty());
  network.run_for(3s);
  EXPECT_EQ(resolve_name(kStableChannel, router_host).value().name, kTestName);
}

TEST_F(RecoveryTest, LostPostponementDoesNotEndTheEmbargo) {
  const auto schedule_release = [&](Duration delay) {
    return cluster.change_name(
        make_release_request({kNextName}, cluster.get_timestamp() + (delay / 1us), kTestPrivateKey),
        all_origins);
  };
  network.stop_node(router_host);
  stage_next_version();
  ASSERT_THAT(schedule_release(30s), is_success());
  back_up_stores();
  ASSERT_THAT(schedule_release(3600s), is_success());
  restore_stores();
  EXPECT_THAT(list_record_names(recover_history({.is_dry_run = true}).scheduled_releases),
              ElementsAre(kNextName));
  network.run_for(30s);
  EXPECT_THAT(list_record_names(recover_history().overdue_releases), ElementsAre(kNextName));
  network.run_for(3s);
  EXPECT_TRUE(read_records(kNextName).find_manifest({kNextName})->is_embargoed());
  router_host = add_router(all_origins);
  EXPECT_EQ(get_target_after_release(), kNextName);
}

/// kTestName is withdrawn after its content has got another name. The parameter is its next record.
enum class Replacement : uint8_t { kTombstone, kChannel, kOtherContent };
class RenamedContentTest : public RecoveryTest, public testing::WithParamInterface<Replacement> {};

INSTANTIATE_TEST_SUITE_P(Replacements, RenamedContentTest,
                         testing::Values(Replacement::kTombstone, Replacement::kChannel,
                                         Replacement::kOtherContent));

TEST_P(RenamedContentTest, RecoveryKeepsTheContentOfAnImportedName) {
  // These sort between the two names, which are then in different requests.
  for (size_t index = 0; index < kMaxRecoveredRecordCount; ++index)
    ASSERT_THAT(cluster.publish_content({}, all_origins, fmt::format("/studio/i/{}", index)), is_success());
  back_up_stores();
  ASSERT_THAT(cluster.publish_content(content, all_origins, "/studio/renamed"), is_success());
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins), is_success());
  if (GetParam() == Replacement::kChannel) {
    set_channel("/studio/renamed", kTestName);
  } else if (GetParam() == Replacement::kOtherContent) {
    ASSERT_THAT(cluster.publish_content({}, all_origins), is_success());
  }
  restore_stores();
  EXPECT_THAT(list_record_names(recover_history().imported_records),
              testing::UnorderedElementsAre(kTestName, "/studio/renamed"));
  network.run_for(3s);
  EXPECT_TRUE(cluster.serves_content(all_origins, content, "/studio/renamed"));
}

TEST_F(RecoveryTest, ContentWithoutARecordSurvivesTheRecoveryAndARestart) {
  network.stop_node(router_host);
  back_up_stores();
  const Bytes next_content = make_content(1001);
  const std::filesystem::path path = get_payload_path(
      kStoreDirectory, cluster.publish_content(next_content, all_origins, kNextName).value().content_id);
  for (SimulatedFileSystem& backup : backups)
    ASSERT_THAT(backup.write_file(path, next_content), is_success());
  restore_stores();
  recover_history();
  for (const size_t index : all_origins) {
    cluster.restart_origin(index);
    ASSERT_TRUE(cluster.wait_until_voting(index));
    network.run_for(1s);
    EXPECT_EQ(cluster.get_origin(index).disk.read_file(path), next_content);
  }
}

TEST_F(RecoveryTest, EmptiedStoresThatAlreadyVoteOutnumberTheRecordsOfALateRouter) {
  const uint64_t lost_version = set_channel(kTestName);
  empty_stores();
  EXPECT_THAT(list_record_names(recover_history().lost_records), ElementsAre(kTestName, kStableChannel));
  EXPECT_FALSE(cluster.recover_history(all_origins).value());
  network.run_for(3s);
  EXPECT_THAT(resolve_name(kTestName, router_host), has_error(ErrorCode::kNotFound, ""));
  ASSERT_THAT(cluster.publish_content(content, all_origins, kNextName), is_success());
  EXPECT_GT(set_channel(kNextName), lost_version);
  EXPECT_EQ(resolve_name(kStableChannel, router_host).value().name, kNextName);
}

TEST_F(RecoveryTest, StoresThatLookIntactButLackTheRecordOfARouterAreAnError) {
  empty_stores();
  ASSERT_THAT(cluster.publish_content(content, all_origins, kNextName), is_success());
  EXPECT_THAT(cluster.recover_history(all_origins),
              has_error(ErrorCode::kConflict, "delete STORE/fingerprint"));
}

TEST_F(RecoveryTest, MissingOriginNeedsTheOptionAndCatchesUpLater) {
  back_up_stores();
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins, kNextName), is_success());
  restore_stores({0, 1});
  EXPECT_THAT(cluster.recover_history({0, 1}), has_error(ErrorCode::kUnavailable, "2 of the 3 origins"));
  EXPECT_THAT(cluster.recover_history({0}, {.allows_missing_origins = true}),
              has_error(ErrorCode::kUnavailable, "1 of the 3 origins"));
  ASSERT_THAT(cluster.recover_history({0, 1}, {.allows_missing_origins = true}), is_success());
  network.run_for(3s);
  // The router still has the log of the missing origin from before the restore.
  EXPECT_THAT(resolve_name(kNextName, router_host), has_error(ErrorCode::kNotFound, ""));
  cluster.restart_origin(2);
  EXPECT_TRUE(cluster.wait_until_voting(2));
  EXPECT_TRUE(cluster.serves_content({2}, content, kStableChannel));
}

TEST_F(RecoveryTest, BackupOfTheLostPeriodOnOneOriginPublishesNoLostName) {
  cluster.enable_witnesses();
  network.stop_node(router_host);
  back_up_stores();
  const Manifest lost = cluster.publish_content(make_content(1001), all_origins, kNextName).value();
  ASSERT_TRUE(cluster.wait_until_held(0, lost));
  SimulatedFileSystem later_backup;
  later_backup.copy_from(cluster.get_origin(0).disk);
  for (const OriginIndexes& restarted_indexes : {OriginIndexes{0}, all_origins}) {
    restore_stores();
    recover_history();
    for (const size_t index : restarted_indexes) cluster.stop_origin(index);
    cluster.get_origin(0).disk.copy_from(later_backup);
    for (const size_t index : restarted_indexes) cluster.restart_origin(index);
    for (const size_t index : all_origins) ASSERT_TRUE(cluster.wait_until_voting(index));
    EXPECT_THAT(cluster.fetch_content(all_origins, kNextName), has_error(ErrorCode::kNotFound, ""));
    EXPECT_TRUE(cluster.get_origin(0).disk.read_file(get_payload_path(kStoreDirectory, lost.content_id)));
    ASSERT_THAT(cluster.publish_content(content, all_origins, kNextName), is_success());
    EXPECT_TRUE(cluster.serves_content(all_origins, content, kNextName));
  }
}

TEST_F(RecoveryTest, BetterBackupReturnsTheNamesThatARecoveryHasListedAsLost) {
  back_up_stores();
  const std::filesystem::path path =
      get_payload_path(kStoreDirectory, read_records(kTestName).find_manifest({kTestName})->content_id);
  for (SimulatedFileSystem& backup : backups) ASSERT_THAT(backup.remove_file(path), is_success());
  restore_stores();
  EXPECT_THAT(list_record_names(recover_history().lost_records), ElementsAre(kTestName, kStableChannel));
  for (SimulatedFileSystem& backup : backups) ASSERT_THAT(backup.write_file(path, content), is_success());
  restore_stores();
  EXPECT_THAT(list_record_names(recover_history().imported_records), ElementsAre(kTestName, kStableChannel));
  EXPECT_TRUE(cluster.serves_content(all_origins, content, kStableChannel));
}

TEST_F(RecoveryTest, ChannelKeepsItsFallbackInLaterRecoveriesAfterARepeatedPublishOfTheLostTarget) {
  const Bytes next_content = make_content(1001);
  back_up_stores();
  ASSERT_THAT(cluster.publish_content(next_content, all_origins, kNextName), is_success());
  set_channel(kNextName);
  network.run_for(1s);
  std::array<SimulatedFileSystem, 3> later_backups;
  for (const size_t index : all_origins) later_backups.at(index).copy_from(cluster.get_origin(index).disk);
  restore_stores();
  recover_history();
  ASSERT_THAT(cluster.publish_content(next_content, all_origins, kNextName), is_success());
  for (const bool uses_later_backup : {false, true}) {
    if (uses_later_backup) {
      for (const size_t index : all_origins) backups.at(index).copy_from(later_backups.at(index));
    }
    restore_stores();
    EXPECT_THAT(list_record_names(recover_history().lost_records), testing::Contains(kStableChannel));
    EXPECT_TRUE(cluster.serves_content(all_origins, content, kStableChannel)) << uses_later_backup;
  }
}

TEST_F(RecoveryTest, ChannelMovesToAStoredVersionOnlyIfItsCopiesHaveEveryGeneration) {
  const Bytes next_content = make_content(4 * kGenerationBytes);
  const Manifest next = cluster.publish_content(next_content, all_origins, kNextName).value();
  back_up_stores();
  set_channel(kNextName);
  for (const bool has_common_hole : {true, false}) {
    for (const size_t index : all_origins) {
      Bytes damaged_content = next_content;
      damaged_content.at(index * kGenerationBytes) ^= 1;
      if (has_common_hole) damaged_content.back() ^= 1;
      ASSERT_THAT(
          backups.at(index).write_file(get_payload_path(kStoreDirectory, next.content_id), damaged_content),
          is_success());
    }
    restore_stores();
    EXPECT_EQ(recover_history().lost_records.size(), has_common_hole ? 2 : 0);
    network.run_for(100s);
    EXPECT_TRUE(
        cluster.serves_content(all_origins, has_common_hole ? content : next_content, kStableChannel));
  }
}

TEST_F(RecoveryTest, NewNetworkOutnumbersWhatARouterKnowsOfANameWithItsFirstChange) {
  const uint64_t lost_version = set_channel(kTestName);
  empty_stores();
  ASSERT_THAT(cluster.publish_content(content, all_origins, kNextName), is_success());
  EXPECT_GT(set_channel(kNextName), lost_version);
}

TEST_F(RecoveryTest, ChangeOfAnUntrustedKeyIsUndoneOnlyWithTheOption) {
  trust_keys({kTestPrivateKey, kSecondKey});
  back_up_stores();
  ASSERT_THAT(cluster.unpublish_name({kTestName}, all_origins, kSecondKey), is_success());
  trust_keys({kTestPrivateKey});
  restore_stores();
  EXPECT_THAT(cluster.recover_history(all_origins), has_error(ErrorCode::kUntrusted, kTestName));
  EXPECT_THAT(list_record_names(recover_history({.skips_untrusted_changes = true}).overruled_records),
              ElementsAre(kTestName));
}

TEST_F(RecoveryTest, SnapshotsOfAllOriginsMakeNoReleaseThatARouterKnowsToBePostponed) {
  const auto schedule_release = [&](Duration delay) {
    return cluster.change_name(
        make_release_request({kNextName}, cluster.get_timestamp() + (delay / 1us), kTestPrivateKey),
        all_origins);
  };
  stage_next_version();
  ASSERT_THAT(schedule_release(30s), is_success());
  network.run_for(1s);
  for (const size_t index : all_origins)
    backups.at(index).copy_from(cluster.get_origin(index).disk, CopyKind::kSnapshot);
  ASSERT_THAT(schedule_release(100s), is_success());
  network.run_for(1s);
  for (const size_t index : all_origins) cluster.stop_origin(index);
  network.run_for(40s);
  for (const size_t index : all_origins) {
    cluster.get_origin(index).disk.copy_from(backups.at(index), CopyKind::kSnapshot);
    cluster.restart_origin(index);
  }
  network.run_for(20s);
  EXPECT_TRUE(read_records(kNextName).find_manifest({kNextName})->is_embargoed());
  network.run_for(60s);
  EXPECT_FALSE(read_records(kNextName).find_manifest({kNextName})->is_embargoed());
}

TEST_F(RecoveryTest, OneBackupOnTwoOriginsIsNamedAsTheCause) {
  back_up_stores();
  backups[1].copy_from(backups[0]);
  restore_stores();
  EXPECT_THAT(cluster.recover_history(all_origins), has_error(ErrorCode::kUnavailable, "same store ID"));
}

TEST_F(RecoveryTest, EachTrustedKeyIsRequiredAndOtherNamesKeepTheirRecords) {
  trust_keys({kTestPrivateKey, kSecondKey});
  TestPublisher& publisher = cluster.add_publisher(make_content(1001), all_origins, kNextName);
  publisher.options.private_key = kSecondKey;
  ASSERT_THAT(cluster.finish_publish(publisher), is_success());
  back_up_stores();
  restore_stores();
  EXPECT_THAT(cluster.recover_history(all_origins), has_error(ErrorCode::kUntrusted, kNextName));
  EXPECT_EQ(recover_history({.private_keys = {kTestPrivateKey, kSecondKey}}).other_records.size(), 2);

  restore_stores();
  trust_keys({kTestPrivateKey});
  EXPECT_THAT(recover_history().untrusted_names, ElementsAre(kNextName));
  EXPECT_TRUE(read_records(kNextName).is_published());
}

TEST_F(RecoveryTest, OriginStartsNoEpochForAnUntrustedKeyOrBeforeItsRecordsAreSigned) {
  back_up_stores();
  restore_stores();
  for (const auto& [private_key, code] :
       {std::pair(kSecondKey, ErrorCode::kUntrusted), std::pair(kTestPrivateKey, ErrorCode::kUnavailable)}) {
    const Signer signer(private_key);
    EXPECT_THAT(
        cluster.send_store_request(0, sign_statement(EpochStart{9, 3, signer.get_public_key()}, signer)),
        has_error(code, ""));
  }
  network.run_for(3s);
  EXPECT_EQ(get_voting_state(0), "recovering");
}

TEST(RecoveryPlanTest, VersionReturnsOnlyWithTheDataOfItsAliases) {
  const Manifest version = sign_manifest({.name = kTestName, .size_bytes = 1}, kTestPrivateKey);
  const Manifest alias =
      sign_manifest({.name = fmt::format("{}/.rankcast/{}/0", kTestName, to_string(version.content_id)),
                     .size_bytes = 2,
                     .alias_generations = GenerationSet()},
                    kTestPrivateKey);
  for (const bool has_alias_data : {false, true}) {
    RecoveryEvidence evidence;
    for (const Manifest& manifest : {version, alias}) {
      evidence.add_row({RecordSource::kRouter,
                        sign_name_record(1, manifest, RecordStage::kCommitted, kTestPrivateKey), true,
                        has_alias_data || !manifest.is_alias()});
    }
    const RecoveryPlan plan = plan_recovery(evidence, 1, 0, std::array{kTestPrivateKey}).value();
    EXPECT_EQ(plan.imported_records.size(), has_alias_data ? 2 : 0);
  }
}

// Release 0.4.0 has stored such records from routers.
TEST_F(RecoveryTest, RollbackDeltaWithoutAnyContentIsNoBacklog) {
  const Manifest owner = *read_records(kTestName).find_manifest({kTestName});
  const auto store_lost_name = [&](const std::string& name) {
    const Manifest manifest = sign_manifest({.name = name, .size_bytes = name.size()}, kTestPrivateKey);
    const NameRecord record = sign_name_record(1, manifest, RecordStage::kCommitted, kTestPrivateKey);
    EXPECT_THAT(cluster.send_store_request(0, RecoveredRecords{{{record}}}), is_success());
    network.run_for(3s);
    return cluster.get_metric(0, "rankcast_origin_replication_backlog");
  };
  EXPECT_EQ(store_lost_name(fmt::format("{}/.rankcast/{}/0", kTestName, to_string(owner.content_id))), 0);
  EXPECT_EQ(store_lost_name(kNextName), 1);
}

TEST_F(RecoveryTest, SeveralPagesOfNamesAreSignedAgain) {
  constexpr size_t kNameCount = 2100;
  RecoveredRecords request;
  for (size_t index = 0; index < kNameCount; ++index) {
    request.records.push_back(
        {sign_name_record(1, make_tombstone({fmt::format("/studio/{}", index)}, 1, kTestPrivateKey),
                          RecordStage::kCommitted, kTestPrivateKey)});
    if (request.records.size() < 20) continue;
    ASSERT_THAT(cluster.send_store_request(0, std::exchange(request, {})), is_success());
  }
  back_up_stores();
  restore_stores();
  EXPECT_EQ(recover_history().other_records.size(), kNameCount + 1);
}

TEST_F(RecoveryTest, LaterConcurrentCommandUndoesNoChangeThatFollowsTheEarlierOne) {
  ASSERT_THAT(cluster.publish_content(make_content(1001), all_origins, kNextName), is_success());
  back_up_stores();
  for (Duration run_time = 10ms; run_time < 40ms; run_time += 3ms) {
    SCOPED_TRACE(to_seconds(run_time));
    network.stop_node(router_host);
    restore_stores();
    router_host = add_router(all_origins);
    network.run_for(3s);
    std::vector<std::pair<HostId, std::unique_ptr<RecoveryNode>>> commands;
    for (int count = 0; count < 2; ++count) {
      const auto& [host, node] = commands.emplace_back(
          cluster.add_host(all_origins),
          std::make_unique<RecoveryNode>(RecoveryOptions{cluster.make_face_options(Role::kPublisher),
                                                         cluster.get_endpoints(all_origins),
                                                         {kTestPrivateKey}}));
      network.start_node(host, *node);
      network.run_for(run_time);
      network.pause_node(host);
      network.run_for(1100ms);  // The next command gets a higher epoch.
    }
    bool has_changed = false;
    for (const auto& [host, node] : commands) {
      network.resume_node(host);
      ASSERT_TRUE(cluster.wait_until([&command = *node] { return command.get_result().has_value(); }));
      network.stop_node(host);
      if (node->get_result()->has_value() && !std::exchange(has_changed, true)) set_channel(kNextName);
    }
    ASSERT_TRUE(has_changed);
    network.run_for(1s);
    EXPECT_EQ(resolve_name(kStableChannel, router_host).value().name, kNextName);
  }
}

TEST_F(RecoveryTest, CommandThatIsKilledAtAnyTimeLosesNeitherTheChannelNorItsSwitch) {
  stage_next_version();
  back_up_stores();
  network.stop_node(router_host);
  bool has_finished = false;
  for (Duration lifetime = 10ms; !has_finished; lifetime += 3ms) {
    SCOPED_TRACE(to_seconds(lifetime));
    restore_stores();
    router_host = add_router(all_origins);
    network.run_for(3s);
    RecoveryNode node(
        {cluster.make_face_options(Role::kPublisher), cluster.get_endpoints(all_origins), {kTestPrivateKey}});
    const HostId host = cluster.add_host(all_origins);
    network.start_node(host, node);
    network.run_for(lifetime);
    network.stop_node(host);
    has_finished = node.get_result().has_value();
    EXPECT_EQ(resolve_name(kStableChannel, router_host).value().name, kTestName);
    ASSERT_THAT(cluster.recover_history(all_origins), is_success());
    EXPECT_EQ(get_target_after_release(), kNextName);
    network.stop_node(router_host);
  }
}

}  // namespace
}  // namespace rankcast::testbed
