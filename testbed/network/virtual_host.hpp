// One host of a Network: the driver, the sockets and the executor of one Node.
#pragma once

#include <map>

#include "testbed/link/arrival_queue.hpp"
#include "testbed/link/input_gate.hpp"
#include "testbed/network/topology.hpp"

namespace rankcast::testbed {

class VirtualHost final : public Actor, public Executor, private DatagramSink {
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

  void receive_packet(LinkPacket&& packet) override { arrivals_.push_packet(std::move(packet)); }
  [[nodiscard]] TimePoint get_wake_time() const override;
  void run_window(TimePoint end_time, Outbox& outbox) override;

  /// Returns false if no link leads to the destination of `burst`.
  bool send_burst(const SentBurst& burst, Outbox& outbox);

  /// Passes `datagram` through the link model.
  void transmit_datagram(TimePoint now, const PacketRoute& route, SharedBytes datagram, Outbox& outbox);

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

  /// Returns false if the packet filter drops `datagram`.
  bool filter_datagram(TimePoint now, const PacketRoute& route, SharedBytes& datagram) const;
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
  ArrivalQueue arrivals_;
  std::multimap<TimePoint, Task> tasks_;
  std::map<size_t, TimePoint> task_queue_end_times_;

  Outbox* outbox_ = nullptr;
  std::optional<SentBurst> allocated_burst_;

  uint64_t trace_hash_ = 0;
  uint64_t busy_loop_count_ = 0;
};

}  // namespace rankcast::testbed
