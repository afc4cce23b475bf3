// How many packets a node sends to a neighbor that does not respond.
#include "tests/face/face_fixture.hpp"

namespace rankcast {
namespace {

class HelloBackoffTest : public FaceTest, public testing::WithParamInterface<Role> {
 protected:
  void expect_backoff_and_recovery() {
    size_t packet_count = 0;
    network_.set_packet_filter([&](const testbed::SentPacket& /*packet*/) {
      ++packet_count;
      return false;
    });
    network_.run_for(20s);
    EXPECT_LT(packet_count, 4 * 20);
    network_.set_packet_filter({});
    restart_responder();
    EXPECT_TRUE(network_.run_until([&] { return responder_->up_count == 1; }, 500ms));
  }
};

INSTANTIATE_TEST_SUITE_P(Roles, HelloBackoffTest, testing::Values(Role::kClient, Role::kRouter));

TEST_P(HelloBackoffTest, BacksOffFromANeighborThatHasNeverResponded) {
  network_.set_packet_filter([](const testbed::SentPacket& /*packet*/) { return false; });
  start_nodes(GetParam());
  network_.run_for(5s);
  expect_backoff_and_recovery();
}

TEST_P(HelloBackoffTest, BacksOffInEachLongOutageButNotInAShortOne) {
  start_nodes(GetParam());
  network_.stop_node(responder_host_);
  network_.run_for(26s);
  expect_backoff_and_recovery();
  restart_responder();
  ASSERT_TRUE(network_.run_until([&] { return initiator_->down_count == 2; }, 2s));
  network_.stop_node(responder_host_);
  network_.run_for(9s);
  restart_responder();
  EXPECT_TRUE(network_.run_until([&] { return responder_->up_count == 1; }, 110ms));
}

}  // namespace
}  // namespace rankcast
