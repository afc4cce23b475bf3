#include "io/send_threads.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <future>

#include "io/receive_batch.hpp"
#include "io/udp_socket.hpp"

namespace rankcast {
namespace {

class SendThreadsTest : public testing::Test {
 protected:
  static UdpSocket open_socket() {
    return UdpSocket::open({.local_address = {IpAddress::from_ipv4(0x7F000001)}}).value();
  }

  void submit_datagram(uint8_t queue_index, uint8_t number) {
    threads_->submit_task(queue_index,
                          [=, path = NetworkPath{receiver_.get_local_address()}](DatagramSink& sink) {
                            sink.send_datagram(path, std::array{queue_index, number});
                          });
  }

  UdpSocket sender_ = open_socket();
  UdpSocket receiver_ = open_socket();
  std::optional<SendThreads> threads_{std::in_place, sender_.get_descriptor(), 0, 2};
};

TEST_F(SendThreadsTest, EachQueueKeepsItsOrderAndTheDestructorFinishesIt) {
  constexpr uint8_t kDatagramCount = 40;
  std::array<uint8_t, 3> received_counts{};
  for (uint8_t number = 0; number < kDatagramCount; ++number) {
    for (uint8_t queue_index = 0; queue_index < 3; ++queue_index) submit_datagram(queue_index, number);
    EXPECT_TRUE(threads_->has_unsent_datagrams(0));
    threads_->start_tasks();
  }
  threads_.reset();
  ReceiveBatch batch;
  pollfd event{.fd = receiver_.get_descriptor(), .events = POLLIN};
  while (std::ranges::min(received_counts) < kDatagramCount) {
    ASSERT_EQ(::poll(&event, 1, 10'000), 1);
    for (const ReceivedMessage& message : batch.receive_messages(event.fd, 0))
      message.visit_datagrams(
          [&](ByteSpan datagram) { EXPECT_EQ(datagram[1], received_counts.at(datagram[0])++); });
  }
}

TEST_F(SendThreadsTest, StalledThreadDropsTasksBeyondItsLimit) {
  std::promise<void> resumption;
  threads_->submit_task(0, [future = resumption.get_future().share()](DatagramSink&) { future.wait(); });
  threads_->start_tasks();
  for (int count = 0; count < 10'000; ++count) threads_->submit_task(0, [](DatagramSink&) {});
  EXPECT_EQ(threads_->get_counters().buffer_full_drops, 10'001 - 8192);
  EXPECT_FALSE(threads_->has_unsent_datagrams(1));
  resumption.set_value();
}

}  // namespace
}  // namespace rankcast
