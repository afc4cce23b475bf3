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
  explicit LinkFixture(const LinkParameters& parameters) : scenario_link{.parameters = parameters} {
    link.open_link();
  }

  void deliver_packets(TimePoint now) {
    link.deliver_downlink(now, now);
    link.deliver_uplink(now);
  }

  ScenarioLink scenario_link;
  WorkerContext context;
  Timer timer;
  PortReceiver send_downlink;
  std::vector<Bytes> upstream_datagrams;
  std::vector<Bytes> downstream_datagrams;
  EmulatedLink link{context, scenario_link,
                    [this](PortReceiver receiver) {
                      send_downlink = std::move(receiver);
                      return std::make_unique<RecordingPort>(upstream_datagrams);
                    },
                    timer,
                    [this](TimePoint /*arrival_time*/, ByteSpan datagram, EcnCodepoint /*ecn*/) {
                      downstream_datagrams.emplace_back(datagram.begin(), datagram.end());
                    }};
};

constexpr TimePoint kStartTime{100s};

TEST(EmulatedLink, DeliversAfterTheDelayAndMeasuresItsLag) {
  LinkFixture fixture({.uplink = {.delay = 10ms}});
  fixture.link.send_uplink(kStartTime, Bytes{1, 2}, EcnCodepoint::kNotEct);
  EXPECT_EQ(fixture.timer.deadline, kStartTime + 10ms);
  fixture.deliver_packets(kStartTime + 9ms);
  EXPECT_TRUE(fixture.upstream_datagrams.empty());
  fixture.deliver_packets(kStartTime + 17ms);
  EXPECT_THAT(fixture.upstream_datagrams, testing::ElementsAre(Bytes{1, 2}));
  EXPECT_NEAR(*fixture.context.reactor.take_counters().lags.get_percentile_ms(0.99), 7, 0.25);
}

TEST(HopForwarder, PacketKeepsItsRemainingDelayBetweenShardsWithDifferentClocks) {
  for (const Duration remaining_delay : {-3ms, 20ms}) {
    const Bytes bytes = encode_link_packet({.time = kStartTime + remaining_delay}, kStartTime);
    EXPECT_EQ(parse_link_packet(bytes, EcnCodepoint::kNotEct, kStartTime + 1h).value().time,
              kStartTime + 1h + remaining_delay);
  }
}

TEST(EmulatedLink, NatPassesPacketsOnlyAfterARecentOutboundPacket) {
  LinkFixture fixture({.has_nat = true});
  fixture.send_downlink(kStartTime, Bytes{1}, EcnCodepoint::kNotEct);
  fixture.deliver_packets(kStartTime + 1s);
  fixture.link.send_uplink(kStartTime + 1s, Bytes{0}, EcnCodepoint::kNotEct);
  fixture.send_downlink(kStartTime + 30s, Bytes{2}, EcnCodepoint::kNotEct);
  fixture.send_downlink(kStartTime + 32s, Bytes{3}, EcnCodepoint::kNotEct);
  fixture.deliver_packets(kStartTime + 33s);
  EXPECT_THAT(fixture.downstream_datagrams, testing::ElementsAre(Bytes{2}));
}

TEST(EmulatedLink, FaultsApplyToOneDirectionAndRevert) {
  for (const Fault& fault :
       {Fault{.action = FaultAction::kLinkDown}, Fault{.action = FaultAction::kSetMtu, .mtu_bytes = 1000}}) {
    LinkFixture fixture({});
    for (const bool is_revert : {false, true}) {
      fixture.link.apply_fault(fault, Direction::kUplink, is_revert);
      fixture.link.send_uplink(kStartTime, Bytes(1200), EcnCodepoint::kNotEct);
      fixture.send_downlink(kStartTime, Bytes(1200), EcnCodepoint::kNotEct);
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
    fixture.link.send_uplink(kStartTime + index * 1ms, Bytes{index}, EcnCodepoint::kNotEct);
    expected.insert(expected.end(), 2, Bytes{index});
  }
  fixture.deliver_packets(kStartTime + 1s);
  EXPECT_NE(fixture.upstream_datagrams, expected);
  EXPECT_THAT(fixture.upstream_datagrams, testing::UnorderedElementsAreArray(expected));
}

}  // namespace
}  // namespace rankcast::testbed
