#include "origin_client/quorum_call.hpp"

#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {
namespace {

TEST(QuorumCallTest, GrantCountsOnlyIfItsOriginAnswersAfterTheQuorumWasComplete) {
  FaceTable faces({.role = Role::kPublisher, .identity = enroll_self(kTestNetworkKey, Role::kPublisher)});
  RoutingDelegate delegate;
  RoutingAgent routing(faces, delegate, {});
  QuorumCall call(routing, kTestName, PrepareRequest{}, kTestPrivateKey, 1);
  const std::array origin_ids = {NodeId{1}, NodeId{2}, NodeId{3}};
  const auto has_quorum_after_grant = [&](uint8_t origin_number, uint64_t repeat_index) {
    call.send_requests(kNetworkStartTime, origin_ids, 2);
    call.handle_answer({.query = {NodeId{origin_number}, (uint64_t{1} << 32) + repeat_index},
                        .description = {.store_id = {{origin_number}}},
                        .vote_result = VoteResult{}});
    return call.has_quorum(2);
  };
  EXPECT_FALSE(has_quorum_after_grant(1, 0));  // Origin 1 then loses its disk, and never answers again.
  EXPECT_FALSE(has_quorum_after_grant(2, 0));
  EXPECT_FALSE(has_quorum_after_grant(2, 1));
  EXPECT_FALSE(has_quorum_after_grant(3, 1));
  EXPECT_FALSE(has_quorum_after_grant(3, 2));
  EXPECT_TRUE(has_quorum_after_grant(2, 2));
}

}  // namespace
}  // namespace rankcast::testbed
