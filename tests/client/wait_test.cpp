// How long a fetch honors a router's request to wait for its turn.
#include "tests/client/fetch_fixture.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {
namespace {

/// Makes an origin act as a full router, which answers each demand with a wait.
class WaitAnnouncer final : private FaceListener {
 public:
  /// It announces a start after `start_delay` until `end_time`, and then serves the face.
  WaitAnnouncer(const OriginNode& origin, Duration start_delay, TimePoint end_time)
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): an origin has no other use for such messages.
      : faces_(const_cast<FaceTable*>(&origin.get_faces())), start_delay_(start_delay), end_time_(end_time) {
    faces_->add_listener(*this);
  }

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan /*message*/) override {
    if (channel != MessageChannel::kService) return;
    const ServiceStatus status{now < end_time_ ? ServiceState::kWaiting : ServiceState::kServed, start_delay_,
                               2 * start_delay_};
    faces_->send_message(face_id, channel, encode_service_message(status));
  }

  FaceTable* faces_;
  Duration start_delay_;
  TimePoint end_time_;
};

class TurnWaitTest : public FetchFixture {
 public:
  TurnWaitTest() : FetchFixture(20'000'000) { accepts_demand = true; }

  void drop_data_packets(const Server& server) {
    network.set_packet_filter([&server](testbed::SentPacket& packet) {
      return packet.source != server.host || !is_data_packet(packet.datagram);
    });
  }

  void expect_success_after_wait(const Server& full_server) {
    announcer.emplace(*full_server.origin, 30s, network.get_time() + 30s);
    start_fetch();
    network.run_for(20s);
    EXPECT_TRUE(fetch->get_service().is_waiting());
    EXPECT_TRUE(wait_for_result());
    EXPECT_GT(max_progress_gap, 20s);
  }

  std::optional<WaitAnnouncer> announcer;
};

TEST_F(TurnWaitTest, OutlastsTheTimeoutBesideAPathThatDeliversNothing) {
  const Server& full_server = add_path();
  accepts_demand = false;
  drop_data_packets(add_path());
  expect_success_after_wait(full_server);
}

TEST_F(TurnWaitTest, OutlastsTheTimeoutBesideAnAlternateRouterThatDeliversNothing) {
  const Server& full_server = add_path();
  accepts_demand = false;
  const Server& alternate = add_server();
  options.paths[0].routers.push_back(alternate.path);
  drop_data_packets(alternate);
  expect_success_after_wait(full_server);
}

TEST_F(TurnWaitTest, EndsAlthoughEachNewSessionAnnouncesAnotherWait) {
  constexpr Duration kStartDelay = 10s;
  const Server& server = add_path();
  announcer.emplace(*server.origin, kStartDelay, kNoDeadline);
  start_fetch();
  network.run_for(3s);
  ASSERT_TRUE(fetch->get_service().is_waiting());
  drop_data_packets(server);
  network.run_for((2 * kStartDelay) + options.timeout);
  ASSERT_TRUE(fetch->get_result());
  EXPECT_EQ(wait_for_error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace rankcast
