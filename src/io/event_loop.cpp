#include "io/event_loop.hpp"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <deque>
#include <thread>

#include "base/prefetch.hpp"
#include "io/hello_sampler.hpp"
#include "io/input_moderator.hpp"
#include "io/overflow_counter.hpp"
#include "io/pause_counter.hpp"
#include "io/receive_batch.hpp"
#include "io/receive_pipeline.hpp"
#include "io/send_batch.hpp"
#include "io/send_threads.hpp"
#include "io/system.hpp"
#include "io/tcp_connections.hpp"

namespace rankcast {
namespace {

/// A full socket buffer is retried on a timer, because EPOLLOUT waits until half of it is free, and all
/// sessions would stall for that long.
constexpr Duration kSendRetryInterval = 200us;

/// An interface that sends nothing must not stop the node's timers and TCP connections.
constexpr Duration kMaxSendBlockTime = 100ms;

/// A flooded socket delays timers and the other sockets by at most this many batches.
constexpr size_t kMaxReceiveBatchesPerPoll = 4;

/// A node sees a longer wait in the socket as a late arrival, so that it detects a pause of its process. This
/// also bounds the effect of a step of the system clock.
constexpr Duration kMaxArrivalAge = 10ms;

/// The loop itself checks the tags of a new session for at most this long.
constexpr Duration kVerifierLifetime = 100ms;

constexpr size_t kMaxEventCount = 64;

enum class EventSource : uint8_t { kWakeup, kSocket, kConnections, kWatch };

/// Has the results of epoll_wait(). Linux before 5.11 and qemu-user lack epoll_pwait2(), and the seccomp
/// profiles of older container runtimes answer EPERM.
int wait_for_epoll(int descriptor, std::span<epoll_event, kMaxEventCount> events, Duration wait_time) {
  const timespec timeout{.tv_sec = wait_time / 1s, .tv_nsec = (wait_time % 1s).count()};
  const int count = ::epoll_pwait2(descriptor, events.data(), kMaxEventCount, &timeout, nullptr);
  const bool is_unavailable = count < 0 && (errno == ENOSYS || errno == EPERM);
  if (count >= 0 || (!is_unavailable && errno != EINTR)) return count;
  pollfd readable_event{.fd = descriptor, .events = POLLIN};
  if (is_unavailable) ::ppoll(&readable_event, 1, &timeout, nullptr);
  // After SIGSTOP and SIGCONT, the queued datagrams must be handled before the timers that have expired.
  return ::epoll_wait(descriptor, events.data(), kMaxEventCount, 0);
}

/// The bytes of a receive thread's batch are in the cache of another core.
void prefetch_following_datagram(const ReceivedMessage& message, ByteSpan datagram) {
  constexpr size_t kDistanceDatagrams = 2;
  const size_t offset =
      (datagram.data() - message.bytes.data()) + (kDistanceDatagrams * message.datagram_bytes);
  if (offset < message.bytes.size())
    prefetch_memory(&message.bytes[offset], std::min(message.datagram_bytes, message.bytes.size() - offset));
}

}  // namespace

class EventLoop::Implementation final : private DatagramSink {
 public:
  // The eventfd is edge-triggered, so it never has to be read.
  explicit Implementation(EventLoop& loop) : loop_(&loop) {
    register_descriptor(wakeup_descriptor_.get(), EPOLLET, EventSource::kWakeup, 0);
    register_descriptor(connections_.get_descriptor(), 0, EventSource::kConnections, 0);
  }

  TcpConnections* get_connections() override { return &connections_; }

  SendQueues* get_send_queues() override { return send_threads_.get(); }

  void set_send_threads(size_t thread_count) {
    send_threads_.reset();
    if (thread_count == 0) return;
    RANKCAST_ASSERT(sockets_.at(0));
    send_threads_ = std::make_unique<SendThreads>(sockets_[0]->udp.get_descriptor(), 0, thread_count);
  }

  void replace_socket(uint16_t socket_index, UdpSocket socket) {
    if (socket_index == sockets_.size()) sockets_.emplace_back();
    close_socket(socket_index);
    register_descriptor(socket.get_descriptor(), 0, EventSource::kSocket, socket_index);
    send_batch_.set_socket(socket_index, socket.get_descriptor());
    connections_.set_local_link(socket_index,
                                LocalLink{socket.get_local_address().ip, socket.get_interface_name()});
    sockets_[socket_index] = OpenSocket{std::move(socket)};
  }

  void add_receive_threads(uint16_t socket_index, const ReceiveThreadOptions& options) {
    RANKCAST_ASSERT(!receive_threads_ && sockets_.at(socket_index) && options.thread_count > 0);
    sockets_[socket_index]->udp.set_receive_buffer_size(options.receive_buffer_bytes);
    receive_threads_ =
        std::make_unique<ReceiveThreads>(*loop_, sockets_[socket_index]->udp, socket_index, options);
  }

  void watch_descriptor(int descriptor, Task task) {
    register_descriptor(descriptor, 0, EventSource::kWatch, watch_tasks_.size());
    watch_tasks_.push_back(std::move(task));
  }

  void close_socket(uint16_t socket_index) {
    std::optional<OpenSocket>& socket = sockets_.at(socket_index);
    if (!socket) return;
    if (socket_index == 0) send_threads_.reset();
    if (receive_threads_ && receive_threads_->socket_index == socket_index) receive_threads_.reset();
    closed_socket_overflow_count_ += socket->update_drop_count();
    // close() alone leaves the registration in place while a forked child has a copy of the descriptor.
    unregister_descriptor(socket->udp.get_descriptor());
    send_batch_.set_socket(socket_index, -1);
    connections_.set_local_link(socket_index, std::nullopt);
    socket.reset();
  }

  TimePoint poll_node(Node& node, TimePoint now) {
    node_time_ = now;
    if (send_batch_.is_blocked()) send_batch_.flush();
    const uint64_t sent_count = send_batch_.get_counters().datagrams;
    if (std::exchange(sent_count_, sent_count) != sent_count || !send_batch_.is_blocked())
      send_progress_time_ = now;
    is_socket_stalled_ = now > send_progress_time_ + kMaxSendBlockTime;
    TimePoint deadline = node.poll(now, *this);
    const bool has_deferred_work = is_blocked();
    send_batch_.flush();
    if (send_threads_) send_threads_->start_tasks();
    if (has_deferred_work || is_blocked()) deadline = std::min(deadline, now + kSendRetryInterval);
    return std::min(deadline, connections_.flush(now));
  }

  void handle_input(Node& node, TimePoint deadline) {
    if (receive_threads_) deadline = std::min(deadline, receive_threads_->get_deadline());
    const TimePoint now = get_current_time();
    pause_counter_.count_iteration(now - wake_time_.value_or(now));
    // Only the first socket of a node receives Hellos.
    if (!sockets_.empty() && sockets_[0])
      sockets_[0]->hello_sampler.update_filter(now, sockets_[0]->udp.get_descriptor());
    defer_input(node, now, deadline);
    const int count = wait_for_epoll(epoll_descriptor_.get(), events_, loop_->begin_wait(deadline));
    throw_if_failed(count, "epoll_pwait2");
    wake_time_ = get_current_time();
    for (const epoll_event& event : std::span(events_).first(static_cast<size_t>(count)))
      handle_event(node, event.data.u64);
    if (receive_threads_) poll_receive_threads(node, *receive_threads_);
  }

  void interrupt_wait() { ::eventfd_write(wakeup_descriptor_.get(), 1); }

  void collect_metrics(MetricList& metrics) {
    SendCounters sent = send_threads_ ? send_threads_->get_counters() : SendCounters{};
    metrics.add_counter("rankcast_udp_threaded_datagrams_total",
                        "Datagrams that a send thread has sent for a worker.", sent.datagrams);
    sent.add_counters(send_batch_.get_counters());
    add_traffic_metrics(metrics, "sent", sent);
    add_traffic_metrics(metrics, "received", received_);
    metrics.add_counter("rankcast_udp_segmentation_fallbacks_total",
                        "Batches sent as single datagrams because segmentation offload failed.",
                        sent.segmentation_fallbacks);
    metrics.add_counter("rankcast_udp_threaded_batches_total",
                        "Batches that a receive thread has read for a worker.", threaded_batch_count_);
    uint64_t overflow_count = closed_socket_overflow_count_;
    for (std::optional<OpenSocket>& socket : sockets_) {
      if (socket) overflow_count += socket->update_drop_count();
    }
    metrics.add_drop_counter("receive_buffer_full", overflow_count);
    metrics.add_drop_counter("send_buffer_full", sent.buffer_full_drops);
    metrics.add_drop_counter("send_error", sent.error_drops);
    pause_counter_.collect_metrics(metrics);
    connections_.collect_metrics(metrics);
  }

 private:
  struct OpenSocket {
    UdpSocket udp;
    OverflowCounter overflow_counter;
    HelloSampler hello_sampler;

    uint64_t update_drop_count() { return overflow_counter.update_drop_count(udp); }
  };

  struct ReceiveThreads {
    ReceiveThreads(EventLoop& loop, const UdpSocket& socket, uint16_t index,
                   const ReceiveThreadOptions& options)
        : socket_index(index),
          start_bytes_per_second(options.start_bytes_per_second),
          pipeline(socket.get_descriptor(), index, options.thread_count, [&loop] { loop.wake_node(); }) {}

    [[nodiscard]] TimePoint get_deadline() const {
      if (!pipeline.is_reading()) return kNoDeadline;
      return pipeline.find_next_batch() == nullptr ? verifier_expiry_time : TimePoint::min();
    }

    uint16_t socket_index;
    double start_bytes_per_second;
    TimePoint verifier_expiry_time;
    ReceivePipeline pipeline;
  };

  static void add_traffic_metrics(MetricList& metrics, const std::string& direction, const auto& counters) {
    const std::map<std::string, std::string> labels{{"direction", direction}};
    metrics.add_counter("rankcast_udp_datagrams_total", "UDP datagrams.", counters.datagrams, labels);
    metrics.add_counter("rankcast_udp_bytes_total", "UDP payload bytes.", counters.bytes, labels);
    metrics.add_counter("rankcast_udp_system_calls_total", "Calls of sendmmsg and recvmmsg.",
                        counters.system_calls, labels);
  }

  void register_descriptor(int descriptor, uint32_t flags, EventSource source, uint64_t index) {
    epoll_event event{.events = EPOLLIN | flags,
                      .data = {.u64 = (index << 8) | static_cast<uint8_t>(source)}};
    throw_if_failed(::epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }

  void unregister_descriptor(int descriptor) {
    ::epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  }

  MutableByteSpan allocate_datagrams(const NetworkPath& path, size_t size_bytes, size_t count) override {
    return path.is_tcp() ? connections_.allocate_datagrams(path, size_bytes, count)
                         : send_batch_.allocate_datagrams(path, size_bytes, count);
  }

  std::optional<uint16_t> open_alternate_socket(std::optional<uint16_t> replaced_index) override {
    if (!sockets_.at(0)) return std::nullopt;
    const UdpSocket& socket = sockets_[0]->udp;
    const Result<uint16_t> socket_index =
        loop_->open_socket({socket.get_local_address().ip, socket.get_interface_name()}, replaced_index);
    return socket_index ? std::optional(*socket_index) : std::nullopt;
  }

  [[nodiscard]] bool is_blocked() const override { return send_batch_.is_blocked() && !is_socket_stalled_; }

  void defer_input(const Node& node, TimePoint now, TimePoint deadline) {
    if (std::exchange(has_unread_datagrams_, false)) return;
    std::this_thread::sleep_for(input_moderator_.get_delay(now, deadline, node.get_max_input_delay()));
  }

  void handle_event(Node& node, uint64_t event_data) {
    const auto source = static_cast<EventSource>(event_data & 0xFF);
    const size_t index = event_data >> 8;
    if (source == EventSource::kSocket) receive_datagrams(node, static_cast<uint16_t>(index));
    if (source == EventSource::kConnections) {
      const TimePoint now = node_time_ = get_current_time();
      connections_.handle_ready_sockets(now, std::bind_front(&Node::handle_datagram, &node, now));
    }
    if (source == EventSource::kWatch) watch_tasks_[index](node_time_ = get_current_time());
  }

  void receive_datagrams(Node& node, uint16_t socket_index) {
    std::optional<OpenSocket>& socket = sockets_[socket_index];
    if (!socket) return;
    const int descriptor = socket->udp.get_descriptor();
    for (size_t count = 0; count < kMaxReceiveBatchesPerPoll; ++count) {
      const std::span<const ReceivedMessage> messages =
          receive_batch_.receive_messages(descriptor, socket_index);
      deliver_messages(node, *socket, messages, {});
      if (receive_batch_.is_socket_drained()) return;
    }
    has_unread_datagrams_ = true;
  }

  void poll_receive_threads(Node& node, ReceiveThreads& threads) {
    ReceivePipeline& pipeline = threads.pipeline;
    const int descriptor = sockets_[threads.socket_index]->udp.get_descriptor();
    const TimePoint now = get_current_time();
    const double start_ratio = input_moderator_.get_byte_rate(now) / threads.start_bytes_per_second;
    if (!pipeline.is_reading() && start_ratio < 1) return;
    if (start_ratio < 0.5) {
      // This also follows a pause of the process, whose queued datagrams must precede the expired timers.
      pipeline.stop_reading();
      deliver_verified_batches(node, threads, SIZE_MAX);
      register_descriptor(descriptor, 0, EventSource::kSocket, threads.socket_index);
      receive_datagrams(node, threads.socket_index);
      return;
    }
    if (!pipeline.is_reading()) unregister_descriptor(descriptor);
    if (!pipeline.is_reading() || now >= threads.verifier_expiry_time) {
      pipeline.start_reading(node);
      threads.verifier_expiry_time = now + kVerifierLifetime;
    }
    deliver_verified_batches(node, threads, kMaxReceiveBatchesPerPoll);
  }

  void deliver_verified_batches(Node& node, ReceiveThreads& threads, size_t max_count) {
    for (size_t count = 0; count < max_count; ++count) {
      const VerifiedBatch* batch = threads.pipeline.find_next_batch();
      if (batch == nullptr) return;
      deliver_messages(node, *sockets_[threads.socket_index], batch->messages, batch->tags);
      threads.pipeline.release_batch();
      ++threaded_batch_count_;
    }
  }

  // `tags` is empty, or has one element per datagram. The kernel's arrival times keep the wait in the socket
  // out of the node's delay measurements.
  void deliver_messages(Node& node, OpenSocket& socket, std::span<const ReceivedMessage> messages,
                        std::span<const VerifiedTag> tags) {
    socket.overflow_counter.count_messages(socket.udp, messages);
    socket.hello_sampler.count_messages(messages);
    const auto system_time = std::chrono::system_clock::now();
    const TimePoint now = get_current_time();
    std::array<ByteSpan, ReceiveBatch::kMaxMessageCount> datagrams;
    std::ranges::transform(messages, datagrams.begin(), &ReceivedMessage::bytes);
    node.prefetch_input(std::span(datagrams).first(messages.size()));
    size_t size_bytes = 0;
    size_t datagram_count = 0;
    for (const ReceivedMessage& message : messages) {
      const Duration age =
          std::clamp<Duration>(system_time - message.kernel_time.value_or(system_time), {}, kMaxArrivalAge);
      node_time_ = std::max(node_time_, now - age);
      message.visit_datagrams([&](ByteSpan datagram) {
        if (!tags.empty()) prefetch_following_datagram(message, datagram);
        node.handle_verified_datagram(node_time_, message.path, datagram,
                                      tags.empty() ? VerifiedTag{} : tags[datagram_count]);
        ++datagram_count;
      });
      size_bytes += message.bytes.size();
    }
    received_ = {received_.datagrams + datagram_count, received_.bytes + size_bytes,
                 received_.system_calls + 1};
    input_moderator_.count_input(now, messages.size(), size_bytes);
  }

  EventLoop* loop_;
  FileDescriptor epoll_descriptor_ = adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  FileDescriptor wakeup_descriptor_ = adopt_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd");
  std::array<epoll_event, kMaxEventCount> events_{};
  std::vector<std::optional<OpenSocket>> sockets_;
  uint64_t closed_socket_overflow_count_ = 0;
  std::deque<Task> watch_tasks_;  // A running task can add another, so elements must not move.
  SendBatch send_batch_;
  uint64_t sent_count_ = 0;
  TimePoint send_progress_time_;
  bool is_socket_stalled_ = false;
  ReceiveBatch receive_batch_;
  ReceiveCounters received_;
  uint64_t threaded_batch_count_ = 0;
  InputModerator input_moderator_;
  PauseCounter pause_counter_;
  std::optional<TimePoint> wake_time_;
  TimePoint node_time_;  // The latest time that the node has seen.
  TcpConnections connections_;
  bool has_unread_datagrams_ = false;
  std::unique_ptr<ReceiveThreads> receive_threads_;  // These threads end before the descriptors close.
  std::unique_ptr<SendThreads> send_threads_;
};

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>(*this)) {}
EventLoop::~EventLoop() = default;

TcpConnections& EventLoop::get_tcp_connections() { return *implementation_->get_connections(); }
TimePoint EventLoop::poll_node(Node& node, TimePoint now) { return implementation_->poll_node(node, now); }
void EventLoop::handle_input(Node& node, TimePoint deadline) {
  implementation_->handle_input(node, deadline);
}
void EventLoop::interrupt_wait() { implementation_->interrupt_wait(); }
void EventLoop::close_socket(uint16_t socket_index) { implementation_->close_socket(socket_index); }
void EventLoop::collect_metrics(MetricList& metrics) const { implementation_->collect_metrics(metrics); }

void EventLoop::replace_socket(uint16_t socket_index, UdpSocket socket) {
  implementation_->replace_socket(socket_index, std::move(socket));
}

void EventLoop::add_receive_threads(uint16_t socket_index, const ReceiveThreadOptions& options) {
  implementation_->add_receive_threads(socket_index, options);
}

void EventLoop::set_send_threads(size_t thread_count) { implementation_->set_send_threads(thread_count); }

void EventLoop::watch_descriptor(int descriptor, Task task) {
  implementation_->watch_descriptor(descriptor, std::move(task));
}

uint16_t EventLoop::add_socket(UdpSocket socket) {
  const uint16_t socket_index = allocate_socket_index();
  replace_socket(socket_index, std::move(socket));
  return socket_index;
}

Result<uint16_t> EventLoop::open_socket(const LocalLink& link, std::optional<uint16_t> replaced_index) {
  auto socket =
      UdpSocket::open({.local_address = {link.source_address}, .interface_name = link.interface_name});
  RANKCAST_RETURN_IF_ERROR(socket);
  if (!replaced_index) return add_socket(std::move(*socket));
  replace_socket(*replaced_index, std::move(*socket));
  return *replaced_index;
}

void EventLoop::set_proxy(std::shared_ptr<ConnectionProxy> proxy) {
  get_tcp_connections().set_proxy(std::move(proxy));
}

void EventLoop::set_server_name(const SocketAddress& remote, std::string_view host_and_port) {
  get_tcp_connections().set_server_name(remote, host_and_port);
}

}  // namespace rankcast
