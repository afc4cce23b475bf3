#include <gtest/gtest.h>

#include <numeric>

#include "base/serialization.hpp"
#include "io/event_loop.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

class NumberVerifier final : public TagVerifier {
 public:
  VerifiedTag verify_tag(ByteSpan datagram) override { return {1, load_big_endian(datagram.data(), 8)}; }
};

/// Sends numbered datagrams to itself, with at most kWindowDatagrams in flight.
struct LoopbackNode final : Node {
  static constexpr uint64_t kWindowDatagrams = 64;

  void handle_datagram(TimePoint /*now*/, const NetworkPath& /*path*/, ByteSpan datagram) override {
    numbers.push_back(load_big_endian(datagram.data(), 8));
  }

  void handle_verified_datagram(TimePoint now, const NetworkPath& source, ByteSpan datagram,
                                VerifiedTag tag) override {
    handle_datagram(now, source, datagram);
    is_last_verified = tag.session_number != 0;
    if (is_last_verified) {
      EXPECT_EQ(tag.sequence_number, numbers.back());
    }
  }

  [[nodiscard]] std::unique_ptr<TagVerifier> make_tag_verifier() const override {
    return std::make_unique<NumberVerifier>();
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    for (; sent_count < std::min(send_limit, numbers.size() + kWindowDatagrams); ++sent_count) {
      // The sizes end a message after every 7 datagrams.
      Bytes datagram(sent_count % 7 == 0 ? 100 : 1000);
      store_big_endian(datagram.data(), sent_count, 8);
      sink.send_datagram(path, datagram);
    }
    poll_time = now;
    return now + 50ms;
  }

  NetworkPath path;
  TimePoint poll_time;
  uint64_t send_limit = 0;
  uint64_t sent_count = 0;
  std::vector<uint64_t> numbers;
  bool is_last_verified = false;
};

class ReceiveThreadsTest : public testing::Test {
 protected:
  static UdpSocket open_socket() {
    return UdpSocket::open({.local_address = resolve_address("127.0.0.1:0").value()}).value();
  }

  void start_threads(double start_bytes_per_second) {
    UdpSocket socket = open_socket();
    node_.path.remote = socket.get_local_address();
    loop_.add_receive_threads(loop_.add_socket(std::move(socket)),
                              {.thread_count = 3, .start_bytes_per_second = start_bytes_per_second});
  }

  void transfer_datagrams(uint64_t count) {
    node_.send_limit += count;
    loop_.run_node(node_, [&] { return node_.numbers.size() >= node_.send_limit; });
  }

  void transfer_until_verified() {
    for (int round = 0; round < 1000 && !node_.is_last_verified; ++round) transfer_datagrams(1000);
    ASSERT_TRUE(node_.is_last_verified);
  }

  void expect_all_datagrams_in_order() const {
    std::vector<uint64_t> expected(node_.send_limit);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(node_.numbers, expected);
  }

  LoopbackNode node_;
  EventLoop loop_;
};

TEST_F(ReceiveThreadsTest, KeepTheOrderOfDatagramsWhileTheyStartAndStop) {
  start_threads(1e6);
  for (int cycle = 0; cycle < 3; ++cycle) {
    transfer_until_verified();
    transfer_datagrams(5000);
    // The input rate decays by a factor of 10^8.
    const TimePoint idle_end_time = node_.poll_time + 300ms;
    loop_.run_node(node_, [&] { return node_.poll_time > idle_end_time; });
    transfer_datagrams(1);
    EXPECT_FALSE(node_.is_last_verified);
  }
  expect_all_datagrams_in_order();
}

TEST_F(ReceiveThreadsTest, LeaveLightInputToTheLoop) {
  start_threads(1e15);
  transfer_datagrams(5000);
  EXPECT_FALSE(node_.is_last_verified);
  expect_all_datagrams_in_order();
}

TEST_F(ReceiveThreadsTest, EndWhenTheirSocketIsReplaced) {
  start_threads(1e6);
  transfer_until_verified();
  UdpSocket socket = open_socket();
  node_.path.remote = socket.get_local_address();
  loop_.replace_socket(0, std::move(socket));
  transfer_datagrams(1000);
  EXPECT_FALSE(node_.is_last_verified);
  expect_all_datagrams_in_order();
}

}  // namespace
}  // namespace rankcast
