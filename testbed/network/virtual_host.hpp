// One host of a Network: the driver, the sockets and the executor of one Node.
#pragma once

#include <map>

#include "testbed/link/input_gate.hpp"
#include "testbed/network/packet_batch.hpp"

namespace rankcast::testbed {

class VirtualHost final : public Executor, private DatagramSink {
 public:
  VirtualHost(HostId id, Topology& topology, const TimePoint& network_time, uint64_t seed);

  /// Creates the socket if it does not exist.
  SocketIndex open_socket(uint16_t index_in_host);
  [[nodiscard]] SocketIndex get_socket(uint16_t index_in_host) const { return sockets_.at(index_in_host); }

  void start_node(Node& node);
  void stop_node();
  void pause_node() { is_paused_ = node_ != nullptr; }
  void resume_node();
  void wake_node();
  void exit_node() { is_exiting_ = true; }

  void submit_task(size_t queue_index, std::function<void()> work,
                   std::function<void(TimePoint)> completion) override;

  void receive_batch(PacketBatch&& batch);

  /// Passes `datagram` through the link model, which may damage it in place.
  void transmit_datagram(TimePoint now, const PacketRoute& route, MutableByteSpan datagram, Outbox& outbox);

  /// Runs the events before `end_time`.
  void run_window(TimePoint end_time, Outbox& outbox);

  [[nodiscard]] TimePoint get_next_event_time() const;
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t get_busy_loop_count() const { return busy_loop_count_; }

 private:
  struct Task {
    std::function<void()> work;
    std::function<void(TimePoint)> completion;
  };

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override;
  [[nodiscard]] std::optional<PacketRoute> find_route(const NetworkPath& path) const;
  void send_allocated_datagrams();
  void send_filtered_datagram(const PacketRoute& route, ByteSpan datagram);
  void run_due_tasks();

  /// Each packet gets its arrival time, but at least `min_time`.
  void deliver_due_packets(TimePoint min_time);
  void deliver_packet(TimePoint time, const PacketRoute& route, const NetworkPath& path, ByteSpan datagram);

  /// Returns nullopt if the host drops the packets of `route`.
  [[nodiscard]] std::optional<NetworkPath> find_arrival_path(const PacketRoute& route) const;
  void poll_node();

  HostId id_;
  Topology* topology_;
  const TimePoint* network_time_;
  Random random_;
  std::vector<SocketIndex> sockets_;
  Node* node_ = nullptr;
  bool is_paused_ = false;
  bool is_exiting_ = false;
  size_t delivery_limit_ = SIZE_MAX;  ///< The packets that the next wake-up may deliver.
  TimePoint now_;
  TimePoint deadline_ = kNoDeadline;
  InputGate input_gate_;
  std::vector<PacketBatch> arrivals_;  ///< A min-heap.
  std::multimap<TimePoint, Task> tasks_;
  std::map<size_t, TimePoint> task_queue_end_times_;

  Outbox* outbox_ = nullptr;
  std::optional<PacketRoute> allocated_route_;
  size_t allocated_size_bytes_ = 0;
  size_t allocated_count_ = 0;

  uint64_t trace_hash_ = 0;
  uint64_t busy_loop_count_ = 0;
};

}  // namespace rankcast::testbed
