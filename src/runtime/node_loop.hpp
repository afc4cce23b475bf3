// Drives one Node with the real clock. A subclass provides the sockets. Only the methods marked thread-safe
// may be called from another thread while run_node() is active.
#pragma once

#include <exception>
#include <functional>
#include <list>
#include <mutex>

#include "runtime/connection_proxy.hpp"

namespace rankcast {

class NodeLoop {
 public:
  using Task = std::function<void(TimePoint)>;

  virtual ~NodeLoop() = default;

  /// Opens a UDP socket, and returns its NetworkPath::socket_index. Indexes count from 0 and are not reused.
  /// With `replaced_index`, it replaces that socket, which to the node is a NAT rebinding.
  virtual Result<uint16_t> open_socket(const LocalLink& link, std::optional<uint16_t> replaced_index) = 0;

  /// Closes the socket after the next Node::poll(). Later datagrams for it are dropped.
  void remove_socket(uint16_t socket_index) { closing_socket_indexes_.push_back(socket_index); }

  /// See TlsConnections::set_server_name().
  virtual void set_server_name(const SocketAddress& remote, std::string_view host_and_port) = 0;

  /// See TlsConnections::set_proxy().
  virtual void set_proxy(std::shared_ptr<ConnectionProxy> proxy) = 0;

  /// Drives `node` until request_stop() is called or `is_finished`, which is evaluated after each
  /// Node::poll(), returns true. It then polls the node while work is due, for at most 2 s, so that all
  /// closing packets are sent. It can be called again.
  void run_node(Node& node, const std::function<bool()>& is_finished = {});

  /// Thread-safe. Runs `task` on the loop's thread, in submission order, and then polls the node. It makes a
  /// system call only if the loop is sleeping.
  void post_task(Task task);

  /// Thread-safe, and allocates nothing. Makes run_node() throw the current exception of the calling thread.
  void post_current_exception() noexcept;

  /// Thread-safe, and allocates nothing. Makes the loop poll the node.
  void wake_node() { post_task({}); }

  /// Runs `task` on the loop's thread once per `interval`.
  void add_periodic_task(Duration interval, Task task);

  /// Returns the delay until its next run.
  using RecurringTask = std::function<Duration(TimePoint)>;
  void add_recurring_task(Duration first_delay, RecurringTask task);

  /// Thread-safe. Makes run_node() return after the tasks that were posted earlier.
  void request_stop();

 protected:
  /// Throws std::length_error after 65,536 calls.
  uint16_t allocate_socket_index();

  /// Returns how long handle_input() may block. From then on, a new task calls interrupt_wait().
  Duration begin_wait(TimePoint deadline);

 private:
  struct PeriodicTask {
    TimePoint deadline;
    RecurringTask task;
  };

  /// Calls Node::poll(), sends its output, and returns the next deadline.
  virtual TimePoint poll_node(Node& node, TimePoint now) = 0;

  /// Waits for begin_wait(deadline) or until input arrives, and gives a bounded amount of it to `node`.
  virtual void handle_input(Node& node, TimePoint deadline) = 0;

  /// Runs on any thread.
  virtual void interrupt_wait() = 0;
  virtual void close_socket(uint16_t socket_index) = 0;

  TimePoint poll_and_close_sockets(Node& node, TimePoint now);
  std::vector<Task> take_tasks();
  void run_periodic_tasks();

  std::list<PeriodicTask> periodic_tasks_;
  std::vector<uint16_t> closing_socket_indexes_;
  size_t socket_count_ = 0;
  bool is_stopping_ = false;

  std::mutex mutex_;  ///< Guards the members below.
  std::vector<Task> tasks_;
  std::exception_ptr exception_;
  bool is_sleeping_ = false;
  bool is_notified_ = false;
};

}  // namespace rankcast
