// What a fetch declares, and how long it honors a router's request to wait for its turn.
#include "tests/client/simulated_mirror.hpp"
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

  ServiceDemand demand;  ///< The latest one.

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override {
    if (channel != MessageChannel::kService) return;
    demand = std::get<ServiceDemand>(parse_service_message(message).value());
    const ServiceStatus status{now < end_time_ ? ServiceState::kWaiting : ServiceState::kServed, start_delay_,
                               2 * start_delay_};
    faces_->send_message(face_id, channel, encode_service_message(status));
  }

  FaceTable* faces_;
  Duration start_delay_;
  TimePoint end_time_;
};

/// Reads `kGenerationCount` generations through a window, as the first round of a large update does.
class SpoolingOutput final : public FetchOutput {
 public:
  static constexpr GenerationIndex kGenerationCount = 60;

  void begin_content(TimePoint /*now*/, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    listener.announce_requests(manifest->content_id, kGenerationCount);
    listener.request_range(0, next_index_);
  }
  void handle_generation(TimePoint /*now*/, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> /*generation*/) override {
    if (next_index_ == kGenerationCount) return;
    listener_->request_range(next_index_, next_index_ + 1);
    ++next_index_;
  }
  void commit_content(TimePoint /*now*/) override {}
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    return FetchProgress{.size_bytes = 1'000'000'000};
  }

 private:
  FetchOutputListener* listener_ = nullptr;
  GenerationIndex next_index_ = 8;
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
  SpoolingOutput output;
};

TEST_F(TurnWaitTest, LeavesAWaitAboveTheLimitToTheMirror) {
  announcer.emplace(*add_path().origin, 30s, network.get_time() + 30s);
  SimulatedMirror::add_path(*this).max_wait = 20s;
  start_fetch();
  EXPECT_TRUE(wait_for_result());
  EXPECT_LT(network.get_elapsed_time(), 8s);
}

TEST_F(TurnWaitTest, KeepsAWaitBelowTheLimitFromTheMirror) {
  const Server& server = add_path();
  SimulatedMirror::add_path(*this).max_wait = 70s;
  expect_success_after_wait(server);
  EXPECT_EQ(fetch->get_progress().mirror_bytes, 0);
}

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

TEST_F(TurnWaitTest, UpdateDeclaresItsAnnouncedGenerationsBeforeItVerifiesAByte) {
  announcer.emplace(*add_path().origin, 30s, kNoDeadline);
  start_fetch(&output);
  network.run_for(5s);
  EXPECT_EQ(announcer->demand.total_bytes, uint64_t{SpoolingOutput::kGenerationCount} * kGenerationBytes);
  EXPECT_GT(announcer->demand.remaining_bytes, announcer->demand.total_bytes / 2);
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
