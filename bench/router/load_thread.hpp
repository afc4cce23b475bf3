// One thread of the load generator. Its clients share a socket, each with its own loopback address.
// The thread polls the socket, so the router never pays for waking it, as it would not for a remote console.
#pragma once

#include <deque>
#include <thread>

#include "bench/router/load_client.hpp"
#include "io/receive_batch.hpp"
#include "io/send_batch.hpp"
#include "io/udp_socket.hpp"
#include "testbed/link/link.hpp"

namespace rankcast {

/// A client and its access link. As a sink, it is the start of the uplink.
class LinkedClient final : private DatagramSink {
 public:
  LinkedClient(const LoadOptions& options, size_t client_index, const NetworkPath& path);

  /// Returns the queueing delay if an emulated link delivers the datagram.
  std::optional<Duration> receive_datagram(TimePoint now, ByteSpan datagram);

  /// Delivers the datagrams that have crossed the link, and polls the client if it has work.
  void advance_time(TimePoint now, DatagramSink& socket_sink);

  [[nodiscard]] const LoadClient& get_client() const { return client_; }

  /// Returns rate x (1 - loss), which is infinite without an emulated link.
  [[nodiscard]] double get_capacity_bps() const { return downlink_.get_parameters().get_capacity_bps({}); }

 private:
  struct DelayedDatagram {
    DelayedDatagram(TimePoint time, ByteSpan datagram) : arrival_time(time), size_bytes(datagram.size()) {
      std::ranges::copy(datagram, bytes.begin());
    }

    TimePoint arrival_time;
    size_t size_bytes;
    std::array<uint8_t, kMaxDatagramBytes> bytes;
  };

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;

  NetworkPath path_;
  LoadClient client_;
  bool is_emulated_;
  testbed::LinkModel downlink_;
  testbed::LinkModel uplink_;
  std::deque<DelayedDatagram> downlink_queue_;
  std::deque<DelayedDatagram> uplink_queue_;
  std::vector<Bytes> sent_datagrams_;
  TimePoint deadline_;
  TimePoint client_time_;  // The latest time that the client has seen.
};

struct TrafficCounters {
  std::atomic<uint64_t> downlink_ip_bytes = 0;       ///< Dropped packets included.
  std::atomic<uint64_t> downlink_message_count = 0;  ///< A message is one segmentation-offload send.
  std::atomic<uint64_t> uplink_packet_count = 0;
};

class LoadThread {
 public:
  /// Creates every `options.thread_count`-th client and starts the thread.
  LoadThread(const LoadOptions& options, size_t thread_index);

  void stop_thread() { thread_ = {}; }
  [[nodiscard]] const std::deque<LinkedClient>& get_clients() const { return clients_; }
  [[nodiscard]] const TrafficCounters& get_counters() const { return counters_; }

  /// Covers both links of each downlink packet since the warm-up. Requires stop_thread().
  [[nodiscard]] const testbed::DelayHistogram& get_queue_delays() const { return queue_delays_; }

 private:
  void run_loop(const std::stop_token& stop_token);
  void deliver_message(TimePoint send_time, const ReceivedMessage& message);

  const LoadOptions* options_;
  UdpSocket socket_;
  SendBatch send_batch_;
  ReceiveBatch receive_batch_;
  std::optional<testbed::LinkModel> shared_link_;
  std::deque<LinkedClient> clients_;
  TrafficCounters counters_;
  testbed::DelayHistogram queue_delays_;
  std::jthread thread_;
};

}  // namespace rankcast
