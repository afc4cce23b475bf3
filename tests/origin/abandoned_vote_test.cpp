// A publisher stops during its vote, and the origins then lose copies of its content.
#include <numeric>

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

INSTANTIATE_TEST_SUITE_P(OriginCounts, UnreachableVoterTest, testing::Values(3, 4));

}  // namespace
}  // namespace rankcast::testbed
