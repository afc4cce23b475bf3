#include "testbed/link/arrival_queue.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace rankcast::testbed {
namespace {

TEST(ArrivalQueue, OrdersByTimeThenFlowThenInsertion) {
  Random random(1);
  ArrivalQueue queue;
  std::set<std::tuple<TimePoint, uint32_t, uint64_t>> expected_packets;
  uint64_t count = 0;
  for (int round = 0; round < 2000; ++round) {
    for (uint64_t remaining = random.sample_below(8); remaining > 0; --remaining) {
      const TimePoint time(
          Duration(round + static_cast<int64_t>(random.sample_below(round % 2 == 0 ? 1 : 40))));
      const auto flow_id = static_cast<uint32_t>(random.sample_below(2));
      expected_packets.emplace(time, flow_id, ++count);
      queue.push_packet({.time = time, .flow_id = flow_id, .tag = count});
    }
    for (uint64_t remaining = random.sample_below(8); remaining > 0 && !queue.is_empty(); --remaining) {
      const auto expected = expected_packets.extract(expected_packets.begin()).value();
      ASSERT_EQ(queue.get_front_time(), std::get<0>(expected));
      const LinkPacket packet = queue.pop_packet();
      ASSERT_EQ(std::tuple(packet.time, packet.flow_id, packet.tag), expected);
    }
    ASSERT_EQ(queue.get_front_time() == kNoDeadline, expected_packets.empty());
  }
}

}  // namespace
}  // namespace rankcast::testbed
