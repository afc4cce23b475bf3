// One thread of the link emulator: its sockets, timers and fidelity counters.
// Only post_task() may be called from another thread while run_loop() is active.
#pragma once

#include <atomic>
#include <mutex>
#include <queue>
#include <stop_token>

#include "io/receive_batch.hpp"
#include "io/send_batch.hpp"
#include "io/udp_socket.hpp"
#include "testbed/link/shared_bytes.hpp"
#include "testbed/record/run_record.hpp"

namespace rankcast::testbed {

/// `receive_time` is when the kernel queued the datagrams, so a late read does not change the link model.
using MessageReceiver = std::function<void(TimePoint receive_time, const ReceivedMessage& message)>;
using DatagramReceiver = std::function<void(TimePoint receive_time, const SocketAddress& source,
                                            ByteSpan datagram, EcnCodepoint ecn)>;

MessageReceiver make_message_receiver(DatagramReceiver receiver);

/// It must outlive Reactor::run_loop() once it has been scheduled.
struct Timer {
  std::function<void(TimePoint now)> callback;
  Duration min_interval{};  ///< Between two calls. A longer interval makes larger batches.
  TimePoint deadline = kNoDeadline;
  TimePoint last_call_time;
};

/// The loop runs at most once per tick, so that senders rarely pay for a wake-up. See
/// journal/link-emulator.md.
inline constexpr Duration kMinTick = 250us;
inline constexpr Duration kMaxTick = 1ms;

class Reactor {
 public:
  Reactor();

  /// Returns the socket's index. Throws std::runtime_error if the socket cannot be opened.
  uint16_t open_socket(const SocketAddress& local_address, MessageReceiver receiver);
  uint16_t add_socket(UdpSocket socket, MessageReceiver receiver);

  /// A receiver must not close its own socket.
  void close_socket(uint16_t socket_index);
  [[nodiscard]] const SocketAddress& get_local_address(uint16_t socket_index) const;
  void send_datagram(uint16_t socket_index, const SocketAddress& destination, ByteSpan datagram,
                     EcnCodepoint ecn);

  /// Returns `bytes` in a buffer that outlives the call of a receiver. That is usually no copy.
  SharedBytes share_bytes(ByteSpan bytes);

  /// Runs `task` whenever `descriptor` is readable. Both must outlive run_loop().
  void add_watch(int descriptor, std::function<void(TimePoint)> task);

  /// Does nothing if the timer already has an earlier deadline.
  void schedule_timer(Timer& timer, TimePoint deadline) {
    deadline = std::max(deadline, timer.last_call_time + timer.min_interval);
    if (deadline >= timer.deadline) return;
    timer.deadline = deadline;
    timers_.emplace(deadline, &timer);
  }

  /// Shortens the tick to `max_tick`, but not below kMinTick.
  void limit_tick(Duration max_tick) { tick_ = std::clamp(max_tick, kMinTick, tick_); }
  [[nodiscard]] Duration get_tick() const { return tick_; }

  /// `handler` runs after the timers of each tick.
  void set_tick_handler(std::function<void()> handler) { tick_handler_ = std::move(handler); }

  void post_task(std::function<void(TimePoint)> task);

  /// Returns after the tasks that were posted before the stop request.
  void run_loop(const std::stop_token& stop_token);

  [[nodiscard]] EmulatorRecord& get_counters() { return counters_; }

  /// Returns the counters since the last call, with the kernel's drops included.
  EmulatorRecord take_counters();

 private:
  struct Socket {
    UdpSocket socket;
    MessageReceiver receiver;
    uint64_t counted_overflows = 0;
  };
  using TimerEntry = std::pair<TimePoint, Timer*>;

  void receive_datagrams();

  /// Returns the unused part of `buffer_`, which has room for any message.
  MutableByteSpan get_free_bytes();
  void drain_socket(uint16_t socket_index, Duration clock_offset);
  void run_tasks();
  void run_timers();
  void count_overflows(Socket& socket);

  Duration tick_ = kMaxTick;
  std::function<void()> tick_handler_;
  FileDescriptor epoll_descriptor_;
  FileDescriptor task_event_;
  std::vector<std::unique_ptr<Socket>> sockets_;
  std::vector<uint16_t> free_socket_indices_;
  std::vector<std::function<void(TimePoint)>> watch_tasks_;
  ReceiveBatch receive_batch_;
  SharedBytes buffer_;  ///< Has consecutive messages, and is freed with the last of their packets.
  size_t used_bytes_ = 0;
  SendBatch send_batch_;
  std::priority_queue<TimerEntry, std::vector<TimerEntry>, std::greater<>> timers_;
  std::mutex task_mutex_;
  std::vector<std::function<void(TimePoint)>> tasks_;
  std::atomic<bool> has_tasks_ = false;
  std::atomic<bool> is_blocking_ = false;  ///< Only then does a task need `task_event_`.
  EmulatorRecord counters_;
  uint64_t message_count_ = 0;
  uint64_t counted_send_drops_ = 0;
};

}  // namespace rankcast::testbed
