#include "io/hello_sampler.hpp"

#include <linux/filter.h>
#include <netinet/udp.h>

#include <utility>

#include "io/socket_options.hpp"
#include "wire/packet_header.hpp"

namespace rankcast {
namespace {

constexpr Duration kHelloSampleDuration = 50ms;

// At least this many pass, so the sparse Hellos of 3,300 reconnecting consoles are delayed by under 0.3 s.
constexpr double kMinPassedHellosPerSecond = 12'000;

// Of the Hellos that follow each other within 1.5 ms, one then passes within 24 ms in 99% of the cases.
constexpr uint32_t kMaxHelloDivisor = 4;

}  // namespace

void HelloSampler::count_messages(std::span<const ReceivedMessage> messages) {
  for (const ReceivedMessage& message : messages) {
    if (!message.bytes.empty() && PacketType{message.bytes.front()} == PacketType::kHello) ++hello_count_;
  }
}

bool HelloSampler::update_divisor(TimePoint now) {
  if (now < sample_start_time_ + kHelloSampleDuration) return false;
  const double offered_per_second = static_cast<double>(std::exchange(hello_count_, 0) * divisor_) /
                                    to_seconds(now - std::exchange(sample_start_time_, now));
  uint32_t divisor = kMaxHelloDivisor;
  while (divisor > 1 && offered_per_second < divisor * kMinPassedHellosPerSecond) divisor /= 2;
  return std::exchange(divisor_, divisor) != divisor;
}

void HelloSampler::update_filter(TimePoint now, int descriptor) {
  const uint32_t previous_divisor = divisor_;
  if (update_divisor(now) && !set_hello_filter(descriptor, divisor_)) divisor_ = previous_divisor;
}

bool set_hello_filter(int descriptor, uint32_t divisor) {
  if (divisor == 1) return set_option(descriptor, SOL_SOCKET, SO_DETACH_FILTER, 0);
  // The program sees the UDP header. A load past the end drops the datagram, which would be malformed.
  constexpr uint32_t kPayloadOffset = sizeof(udphdr);
  std::array<sock_filter, 8> instructions{{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = kPayloadOffset},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jf = 4, .k = static_cast<uint32_t>(PacketType::kHello)},
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = kPayloadOffset + kSteeringByteOffset},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jt = 2, .k = 0},  // A node.
      // NOLINTNEXTLINE(misc-redundant-expression): BPF_LD and BPF_W are both 0.
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      {.code = BPF_JMP | BPF_JSET | BPF_K, .jt = 1, .k = divisor - 1},
      {.code = BPF_RET | BPF_K, .k = UINT32_MAX},
      {.code = BPF_RET | BPF_K, .k = 0},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  return set_option(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program);
}

}  // namespace rankcast
