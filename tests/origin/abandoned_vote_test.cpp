// A publisher stops during its vote, and the origins then lose copies of its content.
#include <numeric>

#include "origin_client/listing_node.hpp"
#include "store/store_paths.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

/// The parameter is the number of origins. Origins 0 and 1 are the holders.
class AbandonedVoteTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    std::iota(all_origins.begin(), all_origins.end(), 0);
    ASSERT_TRUE(cluster.wait_until([this] {
      return std::ranges::all_of(all_origins, [this](size_t index) { return has_vote_file(index); });
    }));
    cluster.get_network().stop_node(publisher.host);
  }

  bool has_vote_file(size_t index) {
    const auto file_names =
        cluster.get_origin(index).disk.list_directory(get_mirror_directory(kStoreDirectory));
    return std::ranges::any_of(file_names.value(),
                               [](const std::string& name) { return name.ends_with(".vote"); });
  }

  void replace_disks(const OriginIndexes& indexes) {
    for (const size_t index : indexes) {
      cluster.wipe_origin(index);
      cluster.get_network().run_for(15s);
      ASSERT_EQ(cluster.get_metric(index, "rankcast_origin_voting"), 1);
    }
  }

  OriginCluster cluster{GetParam()};
  OriginIndexes all_origins = OriginIndexes(GetParam());
  Bytes abandoned_content = make_content(1000, 1);
  Bytes other_content = make_content(1000, 2);
  TestPublisher& publisher = cluster.start_publisher(cluster.add_publisher(abandoned_content, {0, 1}));
};

TEST_P(AbandonedVoteTest, NameIsNotFoundWithoutAFurtherCommand) {
  EXPECT_THAT(cluster.fetch_content(all_origins), has_error(ErrorCode::kNotFound, ""));
  replace_disks({0});
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kNotFound, ""));
}

TEST_P(AbandonedVoteTest, VoteWithoutACopyDoesNotTakeTheName) {
  replace_disks({0, 1});
  ASSERT_THAT(cluster.publish_content(other_content, {0, 1}), is_success());
  EXPECT_TRUE(cluster.serves_content(all_origins, other_content));
}

TEST_P(AbandonedVoteTest, UnpublishDoesNotCommitAVoteWithoutACopy) {
  replace_disks({0, 1});
  EXPECT_THAT(cluster.unpublish_name({kTestName}, all_origins), has_error(ErrorCode::kNotFound, ""));
  EXPECT_THAT(cluster.fetch_content(all_origins), has_error(ErrorCode::kNotFound, ""));
}

TEST_P(AbandonedVoteTest, SameContentCanBePublishedAgain) {
  replace_disks({0, 1});
  ASSERT_THAT(cluster.publish_content(abandoned_content, {0, 1}), is_success());
  EXPECT_TRUE(cluster.serves_content(all_origins, abandoned_content));
}

TEST_P(AbandonedVoteTest, VoteWithOneCopyOnARestartedOriginIsCompleted) {
  cluster.get_origin(1).disk.cut_power();
  cluster.restart_origin(1);
  cluster.get_network().run_for(15s);
  replace_disks({0});
  EXPECT_THAT(cluster.publish_content(other_content, {0, 1}), has_error(ErrorCode::kConflict, ""));
  EXPECT_TRUE(cluster.serves_content(all_origins, abandoned_content));
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, AbandonedVoteTest, testing::Values(2, 3, 4, 5));

class UnreachableVoterTest : public AbandonedVoteTest {};

TEST_P(UnreachableVoterTest, MajorityDeniesTheNameWithoutAFurtherCommand) {
  cluster.stop_origin(2);
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kNotFound, ""));
}

TEST_P(UnreachableVoterTest, PublishWaitsForTheOriginThatMayHaveTheRecord) {
  replace_disks({0, 1});
  cluster.stop_origin(2);
  EXPECT_THAT(cluster.publish_content(other_content, {0, 1}),
              has_error(ErrorCode::kUnavailable, "to cancel it"));
  cluster.restart_origin(2);
  EXPECT_THAT(cluster.publish_content(other_content, {0, 1}), is_success());
}

TEST_P(UnreachableVoterTest, UnpublishFreesTheNameWithAMajority) {
  replace_disks({0, 1});
  cluster.stop_origin(2);
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  EXPECT_THAT(cluster.publish_content(other_content, {0, 1}), is_success());
}

TEST_P(UnreachableVoterTest, UnpublishNeverCommitsTheVoteWithoutACopy) {
  replace_disks({0, 1});
  cluster.stop_origin(2);
  for (const size_t index : {0, 1}) cluster.fail_record_writes(index, ".publication");
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  cluster.restart_origin(2);
  EXPECT_THAT(cluster.fetch_content(all_origins), has_error(ErrorCode::kNotFound, ""));
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, UnreachableVoterTest, testing::Values(3, 4));

bool is_listing_confirmed(OriginCluster& cluster) {
  ListingNode node({.faces = cluster.make_face_options(Role::kClient),
                    .endpoints = cluster.get_endpoints({0}),
                    .query = "/"});
  const HostId host = cluster.add_host({0});
  cluster.get_network().start_node(host, node);
  EXPECT_TRUE(cluster.wait_until([&] { return node.get_result().has_value(); }));
  cluster.get_network().stop_node(host);
  EXPECT_THAT(node.get_result(), testing::Optional(is_success()));
  return node.is_confirmed_by_origins();
}

TEST(MinorityRecordTest, TakesEffectOnlyOnceAMajorityHasStoredIt) {
  OriginCluster cluster(3);
  ASSERT_THAT(cluster.publish_content(make_content(1000), {0, 1}), is_success());
  for (const size_t index : {1, 2}) cluster.fail_record_writes(index, ".tombstone");
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1, 2}),
              has_error(ErrorCode::kUnavailable, "may still take effect"));

  // Origins 1 and 2 are a read quorum that has only the manifest.
  EXPECT_FALSE(is_listing_confirmed(cluster));
  EXPECT_THAT(cluster.unpublish_name({kTestName}, {0, 1, 2}), has_error(ErrorCode::kUnavailable, "majority"));

  cluster.get_origin(1).disk.set_fault_injector({});
  EXPECT_TRUE(is_listing_confirmed(cluster));
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kNotFound, ""));
}

TEST(MinorityRecordTest, HalfOfTheOriginsConfirmARecordThatTheyHaveSeenOnAMajority) {
  OriginCluster cluster(4);
  ASSERT_THAT(cluster.publish_content(make_content(1000), {0, 1}), is_success());
  ASSERT_THAT(cluster.unpublish_name({kTestName}, {0, 1}), is_success());
  for (const size_t index : {2, 3}) cluster.stop_origin(index);
  EXPECT_THAT(cluster.fetch_content({0}), has_error(ErrorCode::kNotFound, ""));
}

}  // namespace
}  // namespace rankcast::testbed
