#include "bench/router/udp_load_thread.hpp"

#include <thread>

#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr Duration kSharedLinkBuffer = 50ms;

/// Below the least one-way delay of an access link, so no packet can arrive before a timer that has run.
constexpr Duration kTimerLookahead = 8ms;

/// The time from a packet's arrival to the poll, in which a real console collects further packets.
constexpr Duration kConsolePollDelay = 1ms;
constexpr Duration kMinPollInterval = 20us;
constexpr Duration kMaxUplinkLateness = 5ms;

}  // namespace

UdpLoadThread::Console::Console(LoadThread& thread, size_t client_index, const NetworkPath& console_path)
    : ReaderTable(thread),
      reader(thread, faces, client_index),
      path(console_path),
      downlink(thread.options->emulates_links() ? thread.options->access_links.sample_link(client_index)
                                                : testbed::DirectionParameters{},
               2 * client_index),
      uplink(downlink.get_parameters(), (2 * client_index) + 1),
      deadline(reader.get_start_time()) {
  if (!thread.options->credentials.empty())
    presenter.set_credentials(thread.options->credentials[client_index]);
  reader.open_face(path);
}

UdpLoadThread::UdpLoadThread(const LoadOptions& load_options, const PatternCatalog& pattern_catalog,
                             size_t thread_index)
    : LoadThread(load_options, pattern_catalog),
      timer_lookahead_(options->emulates_links() ? kTimerLookahead : 0ms),
      poll_delay_(options->emulates_links() ? kConsolePollDelay : 0ms),
      socket_(UdpSocket::open({.local_address = {IpAddress::from_ipv4(0)},
                               .interface_name = options->has_external_links ? "" : "lo",
                               .buffer_bytes = size_t{128} << 20})
                  .value()),
      timers_(get_current_time()),
      uplink_packets_(get_current_time()) {
  send_batch_.set_socket(0, socket_.get_descriptor());
  for (size_t index = thread_index; index < options->get_udp_client_count(); index += options->thread_count) {
    if (options->shared_rate_mbps > 0 && consoles_.size() % options->group_size == 0) {
      shared_links_.emplace_back(testbed::DirectionParameters{.rate_bps = options->shared_rate_mbps * 1e6,
                                                              .buffer = kSharedLinkBuffer},
                                 index);
    }
    const NetworkPath path{options->router_address,
                           options->get_client_address(thread_index, consoles_.size())};
    Console& console = consoles_.emplace_back(*this, index, path);
    if (!shared_links_.empty()) console.downlink_route.push_back(&shared_links_.back());
    console.downlink_route.push_back(&console.downlink);
    schedule_timer(console);
  }
}

void UdpLoadThread::run_loop(const std::stop_token& stop_token) {
  TimePoint send_time;
  while (!stop_token.stop_requested()) {
    const auto messages = receive_batch_.receive_messages(socket_.get_descriptor(), 0);
    const auto system_time = std::chrono::system_clock::now();
    const TimePoint now = get_current_time();
    advance_timeline(now);
    for (const ReceivedMessage& message : messages) {
      // With the kernel's timestamp, this thread's polling adds no jitter.
      send_time = std::max(send_time, now - (system_time - message.kernel_time.value_or(system_time)));
      deliver_message(send_time, message);
    }
    // A console must not time out while its packets wait in the socket.
    const bool is_drained = receive_batch_.is_socket_drained();
    const TimePoint timer_time = (is_drained ? now : send_time) + timer_lookahead_;
    timers_.take_due_values(timer_time, [&](int64_t tick, Console* console) {
      if (console->timer_tick != tick) return;
      console->timer_tick = INT64_MAX;
      advance_console(*console, timer_time);
    });
    send_uplink_packets();
    if (is_drained) std::this_thread::sleep_until(now + kWheelTick);
  }
}

MutableByteSpan UdpLoadThread::allocate_datagrams(const NetworkPath& /*path*/, size_t size_bytes,
                                                  size_t count) {
  RANKCAST_ASSERT(count == 1);
  return sent_datagrams_.emplace_back(size_bytes);
}

void UdpLoadThread::advance_console(Console& console, TimePoint end_time) {
  while (console.deadline <= end_time) {
    console.time = std::max(console.time, console.deadline);
    const TimePoint retry_time =
        std::min({console.presenter.poll(console.time), console.reader.send_requests(console.time)});
    console.deadline = std::max(console.time + kMinPollInterval,
                                std::min(retry_time, console.faces.poll(console.time, *this)));
    for (Bytes& datagram : sent_datagrams_) {
      const auto transmission =
          console.uplink.transmit_packet(console.time, datagram.size() + testbed::kIpOverheadBytes);
      if (transmission.drop != testbed::LinkDrop::kNone) continue;
      uplink_packets_.add_value(uplink_packets_.find_due_tick(transmission.arrival_time),
                                {&console, std::move(datagram), transmission.arrival_time});
    }
    sent_datagrams_.clear();
  }
  schedule_timer(console);
}

void UdpLoadThread::schedule_timer(Console& console) {
  if (console.deadline == kNoDeadline) return;
  const int64_t tick = timers_.find_due_tick(console.deadline + kWheelTick);
  if (tick >= console.timer_tick) return;
  console.timer_tick = tick;
  timers_.add_value(tick, &console);
}

void UdpLoadThread::deliver_datagram(TimePoint send_time, Duration port_delay, Console& console,
                                     ByteSpan datagram) {
  TimePoint arrival_time = send_time + port_delay;
  Duration queue_delay = port_delay;
  for (testbed::LinkModel* link : console.downlink_route) {
    const auto transmission =
        link->transmit_packet(arrival_time, datagram.size() + testbed::kIpOverheadBytes);
    if (transmission.drop != testbed::LinkDrop::kNone) return;
    arrival_time = transmission.arrival_time;
    queue_delay += transmission.queue_delay;
  }
  if (is_measuring) queue_delays.add_sample(queue_delay);
  if (console.deadline < arrival_time) advance_console(console, arrival_time - 1ns);
  console.time = std::max(console.time, arrival_time);
  console.faces.handle_datagram(console.time, console.path, datagram);
  console.deadline = std::min(console.deadline, console.time + poll_delay_);
}

void UdpLoadThread::deliver_message(TimePoint send_time, const ReceivedMessage& message) {
  Console& console = consoles_.at(load_big_endian(&message.path.local.bytes[14], 2) - 1);
  LoadCounters& counters = get_counters();
  const uint64_t initial_bytes = counters[LoadCounter::kContentBytes];
  const size_t ip_bytes = message.bytes.size() + (message.get_datagram_count() * testbed::kIpOverheadBytes);
  SharedPort* port = options->port.get();
  if (auto port_time = port == nullptr ? send_time : port->enqueue_message(send_time, ip_bytes)) {
    const Duration spacing =
        port == nullptr ? 0ns : port->get_transmission_time(ip_bytes / message.get_datagram_count());
    message.visit_datagrams([&](ByteSpan datagram) {
      *port_time += spacing;
      deliver_datagram(send_time, *port_time - send_time, console, datagram);
    });
  }
  counters[LoadCounter::kUdpContentBytes] += counters[LoadCounter::kContentBytes] - initial_bytes;
  ++counters[LoadCounter::kDownlinkMessages];
  counters[LoadCounter::kDownlinkIpBytes] += ip_bytes;
  // No later packet arrives before the last one, so the poll that follows it runs while the state is cached.
  advance_console(console, console.time + poll_delay_);
}

void UdpLoadThread::send_uplink_packets() {
  const TimePoint now = get_current_time();
  LoadCounters& counters = get_counters();
  uplink_packets_.take_due_values(now, [&](int64_t /*tick*/, const UplinkPacket& packet) {
    send_batch_.send_datagram(packet.console->path, packet.bytes);
    ++counters[LoadCounter::kUplinkPackets];
    if (now > packet.arrival_time + kMaxUplinkLateness) ++counters[LoadCounter::kLateUplinkPackets];
  });
  send_batch_.flush();
}

}  // namespace rankcast
