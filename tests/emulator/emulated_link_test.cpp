#include "testbed/emulator/emulated_link.hpp"

#include <gmock/gmock.h>

#include "testbed/emulator/hop_forwarder.hpp"

namespace rankcast::testbed {
namespace {

class RecordingPort final : public Port {
 public:
  explicit RecordingPort(std::vector<Bytes>& datagrams) : datagrams_(&datagrams) {}
  void send_datagram(ByteSpan datagram, EcnCodepoint /*ecn*/) override {
    datagrams_->emplace_back(datagram.begin(), datagram.end());
  }

 private:
  std::vector<Bytes>* datagrams_;
};

/// Drives a link in virtual time, without sockets.
struct LinkFixture {
  explicit LinkFixture(const LinkParameters& parameters, std::optional<Duration> idle_timeout = {})
      : link(context, {.parameters = parameters},
             {.make_upstream_port =
                  [this](MessageReceiver receiver) {
                    ++opened_port_count;
                    upstream_receiver = std::move(receiver);
                    return std::make_unique<RecordingPort>(upstream_datagrams);
                  },
              .idle_timeout = idle_timeout,
              .initial_idle_timeout = 3s}) {
    link.attach_downstream_end(arrivals, timer);
  }

  void send_uplink(TimePoint now, const Bytes& datagram) {
    link.send_uplink(now, SharedBytes(datagram), datagram.size(), EcnCodepoint::kNotEct);
  }

  void send_downlink(TimePoint now, const Bytes& bytes, size_t datagram_bytes = 1200) const {
    upstream_receiver(now, {.bytes = bytes, .datagram_bytes = datagram_bytes});
  }

  /// Opens the upstream end with a packet that the test does not see.
  void open_link() {
    send_uplink(TimePoint(1s), Bytes{0});
    link.deliver_uplink(TimePoint(2s));
    upstream_datagrams.clear();
    link.take_traffic();
  }

  void deliver_packets(TimePoint now) {
    while (arrivals.get_front_time() <= now) {
      const LinkPacket packet = arrivals.pop_packet();
      const ByteSpan datagram = packet.datagram.get_bytes();
      if (link.accept_downlink_packet(now, packet))
        downstream_datagrams.emplace_back(datagram.begin(), datagram.end());
    }
    link.deliver_uplink(now);
  }

  WorkerContext context;
  Timer timer;
  ArrivalQueue arrivals;
  MessageReceiver upstream_receiver;
  size_t opened_port_count = 0;
  std::vector<Bytes> upstream_datagrams;
  std::vector<Bytes> downstream_datagrams;
  EmulatedLink link;
};

constexpr TimePoint kStartTime{100s};

TEST(EmulatedLink, DeliversAfterTheDelayAndMeasuresItsLag) {
  LinkFixture fixture({.uplink = {.delay = 10ms}});
  fixture.send_uplink(kStartTime, Bytes{1, 2});
  fixture.deliver_packets(kStartTime + 9ms);
  EXPECT_TRUE(fixture.upstream_datagrams.empty());
  fixture.deliver_packets(kStartTime + 17ms);
  EXPECT_THAT(fixture.upstream_datagrams, testing::ElementsAre(Bytes{1, 2}));
  EXPECT_NEAR(*fixture.context.reactor.take_counters().lags.get_percentile_ms(0.99), 7, 0.25);
}

TEST(EmulatedLink, SplitsAMessageAndSchedulesItsArrival) {
  LinkFixture fixture({.downlink = {.delay = 10ms}});
  fixture.open_link();
  fixture.send_downlink(kStartTime, Bytes{1, 2, 3, 4, 5}, 2);
  EXPECT_EQ(fixture.timer.deadline, kStartTime + 10ms);
  fixture.deliver_packets(kStartTime + 10ms);
  EXPECT_THAT(fixture.downstream_datagrams, testing::ElementsAre(Bytes{1, 2}, Bytes{3, 4}, Bytes{5}));
}

TEST(EmulatedLink, ReopensItsUpstreamEndOnlyAfterTheIdleTimeout) {
  LinkFixture fixture({}, 5s);
  for (const auto& [time, expected_count] : {std::pair(0s, 1), {5s, 2}, {7s, 2}, {11s, 2}, {18s, 3}}) {
    fixture.deliver_packets(kStartTime + time);
    fixture.send_uplink(kStartTime + time, Bytes{1});
    fixture.deliver_packets(kStartTime + time + 1s);
    EXPECT_EQ(fixture.opened_port_count, expected_count);
  }
}

TEST(HopForwarder, PacketKeepsItsRemainingDelayBetweenShardsWithDifferentClocks) {
  for (const Duration remaining_delay : {-3ms, 20ms}) {
    const SharedBytes bytes(encode_link_packet_header({.time = kStartTime + remaining_delay}));
    const Duration clock_offset = RemoteClock().update_offset(kStartTime, kStartTime + 1h);
    EXPECT_EQ(parse_link_packet(bytes, EcnCodepoint::kNotEct, clock_offset).value().time,
              kStartTime + 1h + remaining_delay);
  }
}

TEST(RemoteClock, IgnoresJitterAndFollowsDrift) {
  for (const double drift : {-200e-6, 200e-6}) {
    RemoteClock clock;
    for (Duration time{}; time < 100s; time += 1ms) {
      const Duration expected_offset = 1h + from_seconds(drift * to_seconds(time));
      const Duration jitter = time % 10ms == 0ms ? 0ms : 4ms;
      const Duration offset =
          clock.update_offset(kStartTime + time, kStartTime + time + expected_offset + jitter);
      ASSERT_LT(abs(offset - expected_offset), 20us);
    }
  }
}

TEST(EmulatedLink, NatPassesPacketsOnlyAfterARecentOutboundPacket) {
  LinkFixture fixture({.has_nat = true});
  fixture.open_link();
  fixture.send_downlink(kStartTime, Bytes{1});
  fixture.deliver_packets(kStartTime + 1s);
  fixture.send_uplink(kStartTime + 1s, Bytes{0});
  fixture.send_downlink(kStartTime + 30s, Bytes{2});
  fixture.send_downlink(kStartTime + 32s, Bytes{3});
  fixture.deliver_packets(kStartTime + 33s);
  EXPECT_THAT(fixture.downstream_datagrams, testing::ElementsAre(Bytes{2}));
}

TEST(EmulatedLink, FaultsApplyToOneDirectionAndRevert) {
  for (const Fault& fault :
       {Fault{.action = FaultAction::kLinkDown}, Fault{.action = FaultAction::kSetMtu, .mtu_bytes = 1000}}) {
    LinkFixture fixture({});
    fixture.open_link();
    for (const bool is_revert : {false, true}) {
      fixture.link.apply_fault(fault, Direction::kUplink, is_revert);
      fixture.send_uplink(kStartTime, Bytes(1200));
      fixture.send_downlink(kStartTime, Bytes(1200));
    }
    fixture.deliver_packets(kStartTime + 1s);
    EXPECT_EQ(fixture.upstream_datagrams.size(), 1);
    EXPECT_EQ(fixture.downstream_datagrams.size(), 2);
    EXPECT_THAT(fixture.link.take_traffic().bytes_delivered, testing::ElementsAre(2 * 1228, 1228));
  }
}

TEST(EmulatedLink, ReordersAndDuplicatesWithoutLoss) {
  LinkFixture fixture({.uplink = {.reorder_rate = 0.2, .reorder_delay = 5ms, .duplicate_rate = 1}});
  std::vector<Bytes> expected;
  for (uint8_t index = 0; index < 100; ++index) {
    fixture.send_uplink(kStartTime + index * 1ms, Bytes{index});
    expected.insert(expected.end(), 2, Bytes{index});
  }
  fixture.deliver_packets(kStartTime + 1s);
  EXPECT_NE(fixture.upstream_datagrams, expected);
  EXPECT_THAT(fixture.upstream_datagrams, testing::UnorderedElementsAreArray(expected));
}

}  // namespace
}  // namespace rankcast::testbed
