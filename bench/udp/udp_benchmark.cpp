// Measures the CPU cost of SendBatch and ReceiveBatch on loopback, by burst size and kind of socket, and the
// lateness of EventLoop deadlines. One thread alternates between sending and receiving, so nothing is dropped
// and no wakeup is included.
#include <algorithm>

#include "io/event_loop.hpp"
#include "io/receive_batch.hpp"
#include "io/send_batch.hpp"
#include "io/system.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

constexpr size_t kDatagramBytes = 1192;
constexpr size_t kReceiverCount = 4;
constexpr size_t kRoundDatagramCount = 4096;
constexpr Duration kCaseCpuTime = 400ms;

class Loopback {
 public:
  /// On a wildcard address, each message carries its source address, as the replies of a daemon do.
  Loopback(std::string_view sender_address, size_t burst_count)
      : sender_(open_socket(sender_address)), burst_count_(burst_count) {
    send_batch_.set_socket(0, sender_.get_descriptor());
    for (size_t index = 0; index < kReceiverCount; ++index) receivers_.push_back(open_socket("127.0.0.1:0"));
    if (is_wildcard(sender_.get_local_address().ip)) source_ip_ = receivers_[0].get_local_address().ip;
  }

  void print_rates() {
    Duration send_time{};
    Duration receive_time{};
    while (send_time + receive_time < kCaseCpuTime) {
      const Duration start_time = get_thread_cpu_time();
      send_round();
      const Duration middle_time = get_thread_cpu_time();
      for (const UdpSocket& receiver : receivers_) drain_socket(receiver);
      send_time += middle_time - start_time;
      receive_time += get_thread_cpu_time() - middle_time;
    }
    const double gigabits = 8e-9 * static_cast<double>(receive_batch_.get_counters().bytes);
    fmt::print("burst {:2}  send {:5.1f}  receive {:5.1f} Gbit/s per core\n", burst_count_,
               gigabits / to_seconds(send_time), gigabits / to_seconds(receive_time));
  }

 private:
  static UdpSocket open_socket(std::string_view address) {
    return UdpSocket::open({.local_address = resolve_address(address).value()}).value();
  }

  void send_round() {
    for (size_t index = 0; index < kRoundDatagramCount / burst_count_; ++index) {
      const NetworkPath path{.remote = receivers_[index % kReceiverCount].get_local_address(),
                             .local = source_ip_};
      const MutableByteSpan storage = send_batch_.allocate_datagrams(path, kDatagramBytes, burst_count_);
      std::memset(storage.data(), expected_datagram_[0], storage.size());
    }
    send_batch_.flush();
  }

  void drain_socket(const UdpSocket& socket) {
    do {
      for (const ReceivedMessage& message : receive_batch_.receive_messages(socket.get_descriptor(), 0)) {
        message.visit_datagrams([this](ByteSpan datagram) {
          RANKCAST_ASSERT(as_string_view(datagram) == as_string_view(expected_datagram_));
        });
      }
    } while (!receive_batch_.is_socket_drained());
  }

  UdpSocket sender_;
  size_t burst_count_;
  IpAddress source_ip_;
  std::vector<UdpSocket> receivers_;
  Bytes expected_datagram_ = Bytes(kDatagramBytes, 0x5A);
  SendBatch send_batch_;
  ReceiveBatch receive_batch_;
};

struct TimerNode final : Node {
  void handle_datagram(TimePoint /*now*/, const NetworkPath& /*path*/, ByteSpan /*datagram*/) override {}

  TimePoint poll(TimePoint now, DatagramSink& /*sink*/) override {
    if (now >= deadline) delays.push_back(now - deadline);
    deadline = now + 250us;
    return deadline;
  }

  TimePoint deadline = kNoDeadline;
  std::vector<Duration> delays;
};

void print_timer_lateness() {
  constexpr size_t kSampleCount = 2000;
  TimerNode node;
  EventLoop().run_node(node, [&] { return node.delays.size() == kSampleCount; });
  std::ranges::sort(node.delays);
  fmt::print("250 us deadline: late by {} us (p50), {} us (p99)\n", node.delays[kSampleCount / 2] / 1us,
             node.delays[kSampleCount * 99 / 100] / 1us);
}

}  // namespace
}  // namespace rankcast

int main() {
  for (const char* sender_address : {"127.0.0.1:0", "0.0.0.0:0", "[::]:0"}) {
    for (const size_t burst_count : {1, 4, 16, 52}) {
      fmt::print("{:12} ", sender_address);
      rankcast::Loopback(sender_address, burst_count).print_rates();
    }
  }
  rankcast::print_timer_lateness();
}
