// The conformance test of a Platform: clocks, random seeds, threads and addresses. See docs/porting.md.
#include "runtime/platform.hpp"

#include <gtest/gtest.h>

#include <future>
#include <set>

namespace rankcast {
namespace {

TEST(PlatformTest, ClockIsMonotonicAndFine) {
  Duration min_step = Duration::max();
  TimePoint previous_time = get_current_time();
  for (int step_count = 0; step_count < 100;) {
    const TimePoint now = get_current_time();
    ASSERT_GE(now, previous_time);
    if (now == previous_time) continue;
    min_step = std::min(min_step, now - previous_time);
    previous_time = now;
    ++step_count;
  }
  EXPECT_LE(min_step, 100us);
}

TEST(PlatformTest, TimestampCountsMicrosecondsSinceTheUnixEpoch) {
  const auto year = 1970 + (1us * get_unix_timestamp() / std::chrono::years(1));
  EXPECT_TRUE(year >= 2020 && year < 2200) << year;
}

TEST(PlatformTest, EveryByteOfASeedVaries) {
  std::array<std::set<uint8_t>, sizeof(Digest)> values;
  for (int count = 0; count < 256; ++count) {
    const Digest seed = generate_random_seed();
    for (size_t index = 0; index < seed.size(); ++index) values[index].insert(seed[index]);
  }
  for (const std::set<uint8_t>& byte_values : values) EXPECT_GT(byte_values.size(), 100);
}

TEST(PlatformTest, DestructorOfAThreadWaitsUnlessItIsDetached) {
  std::promise<void> start_signal;
  const auto end_signal = std::make_shared<std::promise<void>>();
  const std::future<void> end = end_signal->get_future();
  get_platform()
      .start_thread("detached",
                    [start = start_signal.get_future().share(), end_signal] {
                      start.wait();
                      end_signal->set_value();
                    })
      ->detach();
  bool has_finished = false;
  get_platform()
      .start_thread("joined",
                    [&] {
                      start_signal.set_value();
                      end.wait();
                      has_finished = true;
                    })
      .reset();
  EXPECT_TRUE(has_finished);
}

TEST(PlatformTest, ParsesOnlyWholeNumericAddresses) {
  for (const char* text : {"0.0.0.0", "192.0.2.1", "::", "::1", "1::", "2001:db8::1:0:0:1", "2001:0:0:1::1",
                           "2001:db8:0:1:1:1:1:1"})
    EXPECT_EQ(get_platform().parse_ip_address(text).value().to_string(), text);
  for (const char* text : {"", "10.1", "256.0.0.1", "192.0.2.1:80", "[::1]", "1::2::3", "localhost"})
    EXPECT_FALSE(get_platform().parse_ip_address(text)) << text;
}

TEST(PlatformTest, LooksUpLocalhost) {
  EXPECT_GT(
      std::ranges::count(get_platform().look_up_host("localhost").value(), IpAddress::from_ipv4(0x7F000001)),
      0);
}

}  // namespace
}  // namespace rankcast
