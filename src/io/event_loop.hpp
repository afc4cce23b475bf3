// Drives one Node with real sockets and the real clock. Only the methods marked thread-safe may be called
// from another thread while run_node() is active.
#pragma once

#include <functional>
#include <memory>

#include "base/metric.hpp"
#include "base/node.hpp"
#include "io/udp_socket.hpp"

namespace rankcast {

class TcpConnections;

class EventLoop {
 public:
  using Task = std::function<void(TimePoint)>;

  /// Throws std::system_error if the process has no free file descriptor.
  EventLoop();
  ~EventLoop();

  /// Returns the socket's NetworkPath::socket_index. Indexes count from 0 and are not reused.
  uint16_t add_socket(UdpSocket socket);

  /// Closes the socket at once, and gives its index to `socket`. To the node this is a NAT rebinding.
  void replace_socket(uint16_t socket_index, UdpSocket socket);

  /// Closes the socket after the next Node::poll(). Later datagrams for it are dropped.
  void remove_socket(uint16_t socket_index);

  /// An outgoing connection has the source address and interface of the socket with its index.
  [[nodiscard]] TcpConnections& get_tcp_connections();

  /// Runs `task` whenever `descriptor` is readable. The descriptor must stay open while run_node() is active.
  void watch_descriptor(int descriptor, Task task);

  /// Drives `node` until request_stop() is called or `is_finished`, which is evaluated after each
  /// Node::poll(), returns true. It then polls the node while work is due, for at most 2 s, so that all
  /// closing packets are sent. It can be called again.
  void run_node(Node& node, const std::function<bool()>& is_finished = {});

  /// Thread-safe. Runs `task` on the loop's thread, in submission order, and then polls the node.
  void post_task(Task task);

  /// Thread-safe. Makes the loop poll the node.
  void wake_node();

  /// Runs `task` on the loop's thread once per `interval`.
  void add_periodic_task(Duration interval, Task task);

  /// Returns the delay until its next run.
  using RecurringTask = std::function<Duration(TimePoint)>;
  void add_recurring_task(Duration first_delay, RecurringTask task);

  /// Thread-safe. Makes run_node() return after the tasks that were posted earlier.
  void request_stop();

  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
