// The NodeLoop of Linux: epoll, batched UDP with segmentation offload, and TCP listeners.
#pragma once

#include <functional>
#include <memory>

#include "base/metric.hpp"
#include "io/udp_socket.hpp"
#include "runtime/node_loop.hpp"

namespace rankcast {

class TcpConnections;

struct ReceiveThreadOptions {
  size_t thread_count = 1;
  size_t receive_buffer_bytes = UdpSocketOptions{}.buffer_bytes;

  /// The threads read the socket from this input rate on, until it falls to half of it. At lower rates, the
  /// handover would cost more CPU time and latency than it saves.
  double start_bytes_per_second = 300e6;
};

class EventLoop final : public NodeLoop {
 public:
  /// Throws std::system_error if the process has no free file descriptor.
  EventLoop();
  ~EventLoop() override;

  /// Returns the socket's NetworkPath::socket_index. Indexes count from 0 and are not reused.
  uint16_t add_socket(UdpSocket socket);

  /// Closes the socket at once, and gives its index to `socket`. To the node this is a NAT rebinding.
  void replace_socket(uint16_t socket_index, UdpSocket socket);

  /// Lets other threads read an open socket and check its tags while input is heavy. It applies to one
  /// socket, until that is closed or replaced.
  void add_receive_threads(uint16_t socket_index, const ReceiveThreadOptions& options);

  /// Offers the node SendQueues for socket 0, until that is closed or replaced. A `thread_count` of 0 ends
  /// the threads, and thereby releases what their tasks own.
  void set_send_threads(size_t thread_count);

  Result<uint16_t> open_socket(const LocalLink& link, std::optional<uint16_t> replaced_index) override;
  void set_server_name(const SocketAddress& remote, std::string_view host_and_port) override;
  void set_proxy(std::shared_ptr<ConnectionProxy> proxy) override;

  /// An outgoing connection has the source address and interface of the socket with its index.
  [[nodiscard]] TcpConnections& get_tcp_connections();

  /// Runs `task` whenever `descriptor` is readable. The descriptor must stay open while run_node() is active.
  void watch_descriptor(int descriptor, Task task);

  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;

  TimePoint poll_node(Node& node, TimePoint now) override;
  void handle_input(Node& node, TimePoint deadline) override;
  void interrupt_wait() override;
  void close_socket(uint16_t socket_index) override;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
