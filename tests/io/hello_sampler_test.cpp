#include "io/hello_sampler.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <map>

#include "io/udp_socket.hpp"
#include "runtime/address_resolution.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {
namespace {

/// The packet type and the steering byte.
using PacketPrefix = std::array<uint8_t, 2>;

constexpr PacketPrefix kClientHello{static_cast<uint8_t>(PacketType::kHello), 7};
constexpr PacketPrefix kNodeHello{static_cast<uint8_t>(PacketType::kHello), 0};
constexpr PacketPrefix kClientControl{static_cast<uint8_t>(PacketType::kControl), 7};

TEST(HelloSamplerTest, DivisorFollowsTheOfferedRateOfHellos) {
  HelloSampler sampler;
  TimePoint now(1s);
  sampler.update_divisor(now);
  const auto offer_packets = [&](const PacketPrefix& prefix, size_t rate_pps) {
    sampler.count_messages(
        std::vector(rate_pps / 10 / sampler.get_divisor(), ReceivedMessage{.bytes = prefix}));
    sampler.update_divisor(now += 100ms);
    return sampler.get_divisor();
  };
  EXPECT_EQ(offer_packets(kClientControl, 100'000), 1);
  EXPECT_EQ(offer_packets(kClientHello, 20'000), 1);
  EXPECT_EQ(offer_packets(kClientHello, 500'000), 4);
  EXPECT_EQ(offer_packets(kClientHello, 50'000), 4);
  EXPECT_EQ(offer_packets(kClientHello, 30'000), 2);
  EXPECT_EQ(offer_packets(kClientHello, 0), 1);
}

constexpr size_t kSentCount = 1000;

/// Sends kSentCount packets of each kind to `socket` itself, and counts those that arrive.
std::map<PacketPrefix, size_t> count_passed_packets(const UdpSocket& socket) {
  constexpr int kTimeoutMs = 60'000;
  NativeAddress address = to_native_address(socket.get_local_address());
  std::map<PacketPrefix, size_t> counts;
  pollfd event{.fd = socket.get_descriptor(), .events = POLLIN};
  for (size_t index = 0; index < kSentCount; ++index) {
    for (const PacketPrefix& prefix : {kClientHello, kNodeHello, kClientControl})
      ::sendto(event.fd, prefix.data(), prefix.size(), 0, address.get(), address.size_bytes);
    while (counts[kClientControl] <= index || counts[kNodeHello] <= index) {
      PacketPrefix prefix{};
      if (::poll(&event, 1, kTimeoutMs) != 1 || ::recv(event.fd, prefix.data(), prefix.size(), 0) < 0)
        return counts;
      ++counts[prefix];
    }
  }
  return counts;
}

// The bounds are over 10 standard deviations from the mean.
TEST(HelloSamplerTest, FilterDropsOnlyHellosOfClients) {
  const UdpSocket socket = UdpSocket::open({.local_address = resolve_address("127.0.0.1:0").value()}).value();
  ASSERT_TRUE(set_hello_filter(socket.get_descriptor(), 4));
  std::map<PacketPrefix, size_t> counts = count_passed_packets(socket);
  EXPECT_EQ(counts[kNodeHello], kSentCount);
  EXPECT_EQ(counts[kClientControl], kSentCount);
  EXPECT_GT(counts[kClientHello], kSentCount / 10);
  EXPECT_LT(counts[kClientHello], 4 * kSentCount / 10);

  ASSERT_TRUE(set_hello_filter(socket.get_descriptor(), 1));
  EXPECT_GT(count_passed_packets(socket)[kClientHello], 9 * kSentCount / 10);
}

}  // namespace
}  // namespace rankcast
