// After its own name is unpublished, a content keeps only the generations of its aliases.
#include "store/content_files.hpp"
#include "store/store_paths.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

constexpr GenerationIndex kAliasedGenerationCount = 6;

class AliasCluster : public OriginCluster {
 public:
  AliasCluster() : OriginCluster(3) {}

  TestPublisher& add_alias_publisher(const std::string& name, const GenerationSet& generations) {
    TestPublisher& publisher = add_publisher({}, {0, 1, 2}, name);
    publisher.options.precomputed_manifest = manifest;
    publisher.options.precomputed_manifest->alias_generations = generations;
    publisher.options.is_alias = true;
    return publisher;
  }

  Result<Manifest> publish_alias(const std::string& name, const GenerationSet& generations) {
    return finish_publish(add_alias_publisher(name, generations));
  }

  static std::set<StoreId> list_store_ids(const TestPublisher& publisher) {
    std::set<StoreId> store_ids;
    for (const OriginStatus& origin : publisher.node->get_progress().origins)
      store_ids.insert(origin.store_id.value());
    return store_ids;
  }

  /// Waits until the origin has `generations`, and zeros in the place of the others.
  bool wait_for_generations(size_t origin_index, const GenerationSet& generations) {
    Bytes expected(content.size());
    for (const GenerationIndex index : generations.list_indexes({0, kAliasedGenerationCount}))
      std::copy_n(&content[index * kGenerationBytes], kGenerationBytes, &expected[index * kGenerationBytes]);
    for (int attempt = 0; attempt < 10; ++attempt) {
      get_network().run_for(3s);
      Bytes stored = get_origin(origin_index).disk.read_file(payload_path).value_or(Bytes());
      stored.resize(content.size());
      if (stored == expected && get_metric(origin_index, "rankcast_origin_replication_backlog") == 0)
        return true;
    }
    return false;
  }

  Bytes content = make_content(kAliasedGenerationCount * kGenerationBytes);
  Manifest manifest = publish_content(content, {0, 1, 2}).value();
  std::filesystem::path payload_path = get_payload_path(kStoreDirectory, manifest.content_id);
  GenerationSet kept{{1, 3}, {4, 5}};
  Manifest alias = publish_alias("/alias", kept).value();
};

class AliasTest : public testing::Test, public AliasCluster {};

TEST_F(AliasTest, AliasesDoNotCountTowardsTheLimitOfPublishes) {
  std::vector<TestPublisher*> publishers;
  for (int index = 0; index < 270; ++index) {
    TestPublisher& publisher = add_alias_publisher(fmt::format("/alias-{}", index), {{1, 2}});
    publisher.options.defers_vote = true;  // Keeps its sessions open.
    publishers.push_back(&start_publisher(publisher));
  }
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::all_of(publishers,
                               [](const auto* publisher) { return publisher->node->is_vote_deferred(); });
  }));
  EXPECT_THAT(publish_content(make_content(1000, 2), {0, 1, 2}, "/other"), is_success());
}

TEST_F(AliasTest, EachUnpublishErasesWhatNoOtherNameHas) {
  ASSERT_THAT(publish_alias("/second", {{2, 4}}), is_success());
  EXPECT_THAT(fetch_content({0}, alias.name), has_error(ErrorCode::kNotFound, ""));
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  EXPECT_TRUE(wait_for_generations(2, {{1, 5}}));
  EXPECT_EQ(get_metric(2, "rankcast_store_content_bytes"), 4 * kGenerationBytes);
  EXPECT_THAT(publish_alias("/third", {{0, 2}}), has_error(ErrorCode::kUnavailable, "does not have"));
  ASSERT_THAT(unpublish_name({alias.name}, {0}), is_success());
  EXPECT_TRUE(wait_for_generations(2, {{2, 4}}));
  ASSERT_THAT(unpublish_name({"/second"}, {0}), is_success());
  EXPECT_FALSE(get_origin(0).disk.read_file(payload_path));
}

TEST_F(AliasTest, PartialContentIsReplicatedScrubbedAndRepaired) {
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  get_origin(2).options.scrub.interval = 2s;
  wipe_origin(2);
  EXPECT_TRUE(wait_for_generations(2, kept));
  get_network().run_for(5s);
  EXPECT_GT(get_metric(2, "rankcast_origin_scrub_passes_total"), 0);
  EXPECT_EQ(get_metric(2, "rankcast_origin_repairs_total"), 0);
  corrupt_file(2, payload_path, 4 * kGenerationBytes);
  corrupt_file(2, get_hash_pages_path(kStoreDirectory, manifest.content_id), 0);
  EXPECT_TRUE(wait_for_generations(2, kept));
  EXPECT_EQ(get_metric(2, "rankcast_origin_repairs_total"), 1);
}

TEST_F(AliasTest, PurgeErasesRestoredGenerationsUntilItSucceedsOnce) {
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  ASSERT_TRUE(wait_for_generations(2, kept));
  stop_origin(2);
  SimulatedFileSystem& disk = get_origin(2).disk;
  ASSERT_THAT(disk.write_file(payload_path, content), is_success());
  DiskFault fault = DiskFault::kIoError;
  size_t operation_count = 0;
  disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& path) {
    if (operation == DiskOperation::kRead || path != payload_path) return DiskFault::kNone;
    ++operation_count;
    return fault;
  });
  restart_origin(2);
  ASSERT_TRUE(wait_until_voting(2));
  ASSERT_THAT(purge_uploads(2), is_success());
  EXPECT_GT(operation_count, 0);
  fault = DiskFault::kNone;
  ASSERT_THAT(purge_uploads(2), is_success());
  EXPECT_TRUE(wait_for_generations(2, kept));
  operation_count = 0;
  ASSERT_THAT(purge_uploads(2), is_success());
  EXPECT_EQ(operation_count, 0);
  disk.set_fault_injector({});
}

TEST(AliasErasureTest, LongRangesEndAtTheKeptGenerations) {
  constexpr GenerationIndex kGenerationCount = 70;
  OriginCluster cluster(2);
  Bytes content = make_content((kGenerationCount * kGenerationBytes) - 5);
  const Manifest manifest = cluster.publish_content(content, {0, 1}).value();
  SimulatedFileSystem& disk = cluster.get_origin(0).disk;
  const GenerationSet kept{{32, 33}, {66, 67}};
  const auto files = ContentFiles::open(disk, kStoreDirectory, manifest, OpenMode::kReadWrite);
  ASSERT_THAT(files.value().erase_other_generations(kept), is_success());
  for (size_t offset = 0; offset < content.size(); ++offset) {
    if (const size_t index = offset / kGenerationBytes; index != 32 && index != 66) content[offset] = 0;
  }
  EXPECT_TRUE(disk.read_file(get_payload_path(kStoreDirectory, manifest.content_id)) == content);
}

TEST_F(AliasTest, PublishingTheContentAgainRestoresIt) {
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  ASSERT_THAT(publish_content(content, {0, 1}), is_success());
  EXPECT_TRUE(wait_for_generations(2, manifest.get_generations()));
  isolate_origins();
  for (const size_t index : {0, 2}) EXPECT_TRUE(serves_content({index}, content));
}

TEST_F(AliasTest, UnpublishDuringAReplicationNarrowsIt) {
  wipe_origin(2);
  get_network().set_packet_filter([&](const SentPacket& packet) {
    return packet.source != get_origin(2).host || get_stored_bytes(2) < kGenerationBytes;
  });
  ASSERT_TRUE(wait_until([&] { return get_stored_bytes(2) >= kGenerationBytes; }));
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  ASSERT_EQ(get_metric(2, "rankcast_origin_transfers"), 1);
  get_network().set_packet_filter({});
  EXPECT_TRUE(wait_for_generations(2, kept));
  EXPECT_TRUE(get_origin(2).node->holds_content(manifest.content_id));
}

TEST_F(AliasTest, AliasWhoseVoteWasKilledKeepsNoData) {
  bool has_voted = false;
  get_origin(0).disk.set_fault_injector([&](DiskOperation /*operation*/, const std::filesystem::path& path) {
    has_voted |= path.extension() == ".vote";
    return DiskFault::kNone;
  });
  const TestPublisher& publisher = start_publisher(add_alias_publisher("/killed", {{0, 1}}));
  ASSERT_TRUE(wait_until([&] { return has_voted; }));
  get_network().stop_node(publisher.host);
  get_origin(0).disk.set_fault_injector({});
  ASSERT_THAT(unpublish_name({kTestName}, {0}), is_success());
  EXPECT_TRUE(wait_for_generations(0, kept));
}

TEST_F(AliasTest, FenceCancelsAPublishThatWaitsForItsVote) {
  TestPublisher& publisher = add_publisher(Bytes(5), {0, 1}, "/next");
  publisher.options.defers_vote = true;
  start_publisher(publisher);
  get_network().run_for(2 * publisher.options.timeout);
  ASSERT_TRUE(publisher.node->is_vote_deferred());
  ASSERT_THAT(change_name(make_fence_request("/next", kTestPrivateKey), {0}), is_success());
  publisher.node->allow_vote(get_network().get_time(), AliasOutcome{0, list_store_ids(publisher)});
  EXPECT_THAT(finish_publish(publisher), has_error(ErrorCode::kUnavailable, "concurrent unpublish"));
}

TEST_F(AliasTest, ConfirmedOriginHasRepairedTheReusedDataDurably) {
  for (const GenerationIndex index : {0, 3, 5}) corrupt_file(0, payload_path, index * kGenerationBytes);
  corrupt_file(1, get_hash_pages_path(kStoreDirectory, manifest.content_id), 0);
  TestPublisher& publisher = add_alias_publisher("/second", manifest.get_generations());
  ASSERT_THAT(finish_publish(publisher), is_success());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(publisher.node->get_progress().origins[index].is_confirmed);
    stop_origin(index);
    get_origin(index).disk.cut_power();
    EXPECT_EQ(get_origin(index).disk.read_file(payload_path), content);
  }
  isolate_origins();
  EXPECT_TRUE(serves_content({1}, content));
}

TEST_F(AliasTest, DamageOnAllOriginsFailsOnlyThePublishThatReusesIt) {
  for (const size_t index : {0, 1, 2}) corrupt_file(index, payload_path, 3 * kGenerationBytes);
  EXPECT_THAT(publish_alias("/second", {{2, 4}}),
              has_error(ErrorCode::kUnavailable, "intact copy of generation 3"));
  EXPECT_THAT(publish_alias("/third", kept), is_success());
  ASSERT_THAT(publish_content(content, {0, 1, 2}), is_success());
  EXPECT_THAT(publish_alias("/second", {{2, 4}}), is_success());
}

TEST_F(AliasTest, StoreThatHasNotVerifiedTheAliasesIsNoCopyOfTheVersion) {
  TestPublisher& publisher = add_publisher(Bytes(5), {0, 1}, "/next");
  publisher.options.defers_vote = true;
  start_publisher(publisher);
  ASSERT_TRUE(wait_until([&] { return publisher.node->is_vote_deferred(); }));
  publisher.node->allow_vote(get_network().get_time(), AliasOutcome{0, {*list_store_ids(publisher).begin()}});
  EXPECT_THAT(finish_publish(publisher), has_error(ErrorCode::kUnavailable, "has not verified"));
  EXPECT_THAT(fetch_content({0}, "/next"), has_error(ErrorCode::kNotFound, ""));
}

TEST(AliasPowerLossTest, ErasureCompletesAfterAPowerLossAtAnyOperationOnTheContent) {
  for (size_t fault_index = 0;; ++fault_index) {
    AliasCluster cluster;
    SimulatedFileSystem& disk = cluster.get_origin(2).disk;
    size_t operation_count = 0;
    disk.set_fault_injector([&](DiskOperation operation, const std::filesystem::path& path) {
      if (operation != DiskOperation::kRead && path == cluster.payload_path) ++operation_count;
      return operation_count > fault_index ? DiskFault::kIoError : DiskFault::kNone;
    });
    ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1, 2}), is_success());
    cluster.stop_origin(2);
    disk.set_fault_injector({});
    disk.cut_power();
    cluster.restart_origin(2);
    ASSERT_TRUE(cluster.wait_for_generations(2, cluster.kept)) << fault_index;
    if (operation_count <= fault_index) break;
  }
}

}  // namespace
}  // namespace rankcast::testbed
