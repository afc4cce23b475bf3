#include "testbed/emulator/reactor.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxEventCount = 1024;
constexpr uint32_t kTaskEventTag = UINT32_MAX;
constexpr uint32_t kFirstWatchTag = UINT16_MAX + 1;  // Lower tags are socket indexes.

/// Lag is measured when a packet enters the send batch, so the batch must not wait for the end of a long
/// loop.
constexpr Duration kMaxBatchDelay = 100us;

constexpr size_t kSharedBufferBytes = size_t{1} << 20U;

void watch_descriptor(int epoll_descriptor, int descriptor, uint32_t tag) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = tag}};
  throw_if_failed(::epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

}  // namespace

MessageReceiver make_message_receiver(DatagramReceiver receiver) {
  return [receiver = std::move(receiver)](TimePoint receive_time, const ReceivedMessage& message) {
    message.visit_datagrams(
        [&](ByteSpan datagram) { receiver(receive_time, message.path.remote, datagram, message.path.ecn); });
  };
}

Reactor::Reactor()
    : epoll_descriptor_(adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      task_event_(adopt_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  watch_descriptor(epoll_descriptor_.get(), task_event_.get(), kTaskEventTag);
}

uint16_t Reactor::open_socket(const SocketAddress& local_address, MessageReceiver receiver) {
  Result<UdpSocket> socket = UdpSocket::open({.local_address = local_address});
  if (!socket) throw std::runtime_error(socket.error().message);
  return add_socket(std::move(*socket), std::move(receiver));
}

uint16_t Reactor::add_socket(UdpSocket socket, MessageReceiver receiver) {
  if (free_socket_indices_.empty()) {
    if (sockets_.size() > UINT16_MAX)
      throw std::runtime_error("an emulator thread has 65536 sockets; raise --threads");
    free_socket_indices_.push_back(static_cast<uint16_t>(sockets_.size()));
    sockets_.emplace_back();
  }
  const uint16_t index = free_socket_indices_.back();
  free_socket_indices_.pop_back();
  const int descriptor = socket.get_descriptor();
  watch_descriptor(epoll_descriptor_.get(), descriptor, index);
  send_batch_.set_socket(index, descriptor);
  sockets_[index] =
      std::make_unique<Socket>(Socket{.socket = std::move(socket), .receiver = std::move(receiver)});
  return index;
}

void Reactor::close_socket(uint16_t socket_index) {
  send_batch_.set_socket(socket_index, -1);
  const std::unique_ptr<Socket> socket = std::move(sockets_[socket_index]);
  count_overflows(*socket);
  // A child process shares the descriptor until its exec, so close() alone would not end the registration.
  ::epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, socket->socket.get_descriptor(), nullptr);
  free_socket_indices_.push_back(socket_index);
}

const SocketAddress& Reactor::get_local_address(uint16_t socket_index) const {
  return sockets_[socket_index]->socket.get_local_address();
}

void Reactor::send_datagram(uint16_t socket_index, const SocketAddress& destination, ByteSpan datagram,
                            EcnCodepoint ecn) {
  if (datagram.empty()) return;
  const NetworkPath path{.remote = destination, .socket_index = socket_index, .ecn = ecn};
  std::memcpy(send_batch_.allocate_datagrams(path, datagram.size(), 1).data(), datagram.data(),
              datagram.size());
}

MutableByteSpan Reactor::get_free_bytes() {
  if (buffer_.get_bytes().size() - used_bytes_ < ReceiveBatch::kMaxMessageBytes) {
    buffer_ = SharedBytes(kSharedBufferBytes);
    used_bytes_ = 0;
  }
  return buffer_.get_mutable_bytes().subspan(used_bytes_);
}

SharedBytes Reactor::share_bytes(ByteSpan bytes) {
  if (bytes.data() != buffer_.get_bytes().data() + used_bytes_) return SharedBytes(bytes);
  return buffer_.share_part(std::exchange(used_bytes_, used_bytes_ + bytes.size()), bytes.size());
}

void Reactor::add_watch(int descriptor, std::function<void(TimePoint)> task) {
  watch_descriptor(epoll_descriptor_.get(), descriptor,
                   kFirstWatchTag + static_cast<uint32_t>(watch_tasks_.size()));
  watch_tasks_.push_back(std::move(task));
}

void Reactor::post_task(std::function<void(TimePoint)> task) {
  std::unique_lock lock(task_mutex_);
  tasks_.push_back(std::move(task));
  lock.unlock();
  if (!has_tasks_.exchange(true) && is_blocking_) ::eventfd_write(task_event_.get(), 1);
}

void Reactor::run_loop(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { ::eventfd_write(task_event_.get(), 1); });
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = get_current_time();
    receive_datagrams();
    if (has_tasks_) run_tasks();
    run_timers();
    if (tick_handler_) tick_handler_();
    send_batch_.flush();
    std::this_thread::sleep_until(start_time + tick_);
  }
  run_tasks();
}

EmulatorRecord Reactor::take_counters() {
  for (const auto& socket : sockets_) {
    if (socket) count_overflows(*socket);
  }
  const uint64_t send_drops =
      send_batch_.get_counters().buffer_full_drops + send_batch_.get_counters().error_drops;
  counters_.unintended_drop_count += send_drops - std::exchange(counted_send_drops_, send_drops);
  return std::exchange(counters_, {});
}

void Reactor::receive_datagrams() {
  const Duration idle_time =
      timers_.empty() ? 1s : std::clamp<Duration>(timers_.top().first - get_current_time(), 0s, 1s);
  std::array<epoll_event, kMaxEventCount> events;  // NOLINT(*-member-init): epoll_wait() fills it.
  is_blocking_ = idle_time >= 1ms;
  const int event_count = ::epoll_wait(epoll_descriptor_.get(), events.data(), events.size(),
                                       has_tasks_ ? 0 : static_cast<int>(idle_time / 1ms));
  is_blocking_ = false;
  const Duration clock_offset =
      get_current_time().time_since_epoch() - std::chrono::system_clock::now().time_since_epoch();
  for (const epoll_event& event : std::span(events).first(static_cast<size_t>(std::max(event_count, 0)))) {
    if (event.data.u32 == kTaskEventTag) {
      eventfd_t count = 0;
      ::eventfd_read(task_event_.get(), &count);
    } else if (event.data.u32 >= kFirstWatchTag) {
      watch_tasks_[event.data.u32 - kFirstWatchTag](get_current_time());
    } else {
      drain_socket(static_cast<uint16_t>(event.data.u32), clock_offset);
    }
  }
}

void Reactor::drain_socket(uint16_t socket_index, Duration clock_offset) {
  Socket& socket = *sockets_[socket_index];
  for (bool is_drained = false; !is_drained; is_drained = receive_batch_.is_socket_drained()) {
    receive_batch_.set_first_buffer(get_free_bytes());
    for (const ReceivedMessage& message :
         receive_batch_.receive_messages(socket.socket.get_descriptor(), socket_index)) {
      ++message_count_;
      const TimePoint receive_time(message.kernel_time.value().time_since_epoch() + clock_offset);
      socket.receiver(receive_time, message);
    }
  }
}

void Reactor::run_tasks() {
  has_tasks_ = false;
  std::unique_lock lock(task_mutex_);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task(get_current_time());
}

void Reactor::run_timers() {
  const TimePoint start_time = get_current_time();
  TimePoint flush_time = start_time;
  while (!timers_.empty() && timers_.top().first <= start_time) {
    const auto [deadline, timer] = timers_.top();
    timers_.pop();
    if (timer->deadline != deadline) continue;
    timer->deadline = kNoDeadline;
    timer->last_call_time = get_current_time();
    timer->callback(timer->last_call_time);
    if (timer->last_call_time < flush_time + kMaxBatchDelay) continue;
    flush_time = timer->last_call_time;
    send_batch_.flush();
  }
}

void Reactor::count_overflows(Socket& socket) {
  // The kernel counts a coalesced message as one drop, so the mean message size scales the count.
  const uint64_t overflow_count = socket.socket.get_overflow_count();
  const uint64_t dropped_messages = overflow_count - std::exchange(socket.counted_overflows, overflow_count);
  counters_.unintended_drop_count +=
      dropped_messages * (receive_batch_.get_counters().datagrams + 1) / (message_count_ + 1);
}

}  // namespace rankcast::testbed
