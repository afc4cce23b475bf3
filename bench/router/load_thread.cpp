#include "bench/router/load_thread.hpp"

#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr uint32_t kLoopbackNetwork = 0x7F000000;
constexpr uint32_t kExternalNetwork = 0x0A000000;
constexpr Duration kIdleSleep = 100us;
constexpr Duration kSharedLinkBuffer = 50ms;

}  // namespace

LinkedClient::LinkedClient(const LoadOptions& options, size_t client_index, const NetworkPath& path)
    : path_(path),
      client_(options, client_index, path),
      is_emulated_(options.access_links.is_emulated()),
      downlink_(options.access_links.sample_link(client_index), (2 * client_index) + options.client_count),
      uplink_(downlink_.get_parameters(), (2 * client_index) + options.client_count + 1),
      deadline_(options.connect_time +
                ((options.request_time - options.connect_time) * client_index / options.client_count / 2)) {}

std::optional<Duration> LinkedClient::receive_datagram(TimePoint now, ByteSpan datagram) {
  if (!is_emulated_) {
    client_.handle_datagram(now, path_, datagram);
    deadline_ = now;
    return std::nullopt;
  }
  const auto transmission = downlink_.transmit_packet(now, datagram.size() + testbed::kIpOverheadBytes);
  if (transmission.drop != testbed::LinkDrop::kNone || datagram.size() > kMaxDatagramBytes)
    return std::nullopt;
  downlink_queue_.emplace_back(std::max(transmission.arrival_time, client_time_), datagram);
  return transmission.queue_delay;
}

MutableByteSpan LinkedClient::allocate_datagrams(const NetworkPath& /*path*/, size_t size_bytes,
                                                 size_t count) {
  RANKCAST_ASSERT(count == 1);
  return sent_datagrams_.emplace_back(size_bytes);
}

void LinkedClient::advance_time(TimePoint now, DatagramSink& socket_sink) {
  for (; !downlink_queue_.empty() && downlink_queue_.front().arrival_time <= now;
       downlink_queue_.pop_front()) {
    const DelayedDatagram& datagram = downlink_queue_.front();
    client_.handle_datagram(datagram.arrival_time, path_,
                            ByteSpan(datagram.bytes).first(datagram.size_bytes));
    deadline_ = now;
  }
  client_time_ = now;
  if (deadline_ <= now) deadline_ = client_.poll(now, is_emulated_ ? *this : socket_sink);
  for (const Bytes& datagram : sent_datagrams_) {
    const auto transmission = uplink_.transmit_packet(now, datagram.size() + testbed::kIpOverheadBytes);
    if (transmission.drop == testbed::LinkDrop::kNone)
      uplink_queue_.emplace_back(transmission.arrival_time, datagram);
  }
  sent_datagrams_.clear();
  for (; !uplink_queue_.empty() && uplink_queue_.front().arrival_time <= now; uplink_queue_.pop_front()) {
    const DelayedDatagram& datagram = uplink_queue_.front();
    std::copy_n(datagram.bytes.begin(), datagram.size_bytes,
                socket_sink.allocate_datagrams(path_, datagram.size_bytes, 1).begin());
  }
}

LoadThread::LoadThread(const LoadOptions& options, size_t thread_index)
    : options_(&options),
      socket_(UdpSocket::open({.local_address = {IpAddress::from_ipv4(0)},
                               .interface_name = options.has_external_links ? "" : "lo",
                               .buffer_bytes = size_t{64} << 20})
                  .value()) {
  if (options.shared_rate_mbps > 0) {
    shared_link_.emplace(
        testbed::DirectionParameters{.rate_bps = options.shared_rate_mbps * 1e6, .buffer = kSharedLinkBuffer},
        thread_index);
  }
  send_batch_.set_socket(0, socket_.get_descriptor());
  const uint32_t network = options.has_external_links ? kExternalNetwork : kLoopbackNetwork;
  for (size_t index = thread_index; index < options.client_count; index += options.thread_count) {
    // The last two bytes of the address are the position in `clients_`, from 1.
    const auto address = static_cast<uint32_t>(network | ((thread_index + 1) << 16) | (clients_.size() + 1));
    clients_.emplace_back(options, index, NetworkPath{options.router_address, IpAddress::from_ipv4(address)});
  }
  thread_ = std::jthread(std::bind_front(&LoadThread::run_loop, this));
}

void LoadThread::deliver_message(TimePoint send_time, const ReceivedMessage& message) {
  LinkedClient& client = clients_.at(load_big_endian(&message.path.local.bytes[14], 2) - 1);
  message.visit_datagrams([&](ByteSpan datagram) {
    const auto shared =
        shared_link_ ? shared_link_->transmit_packet(send_time, datagram.size() + testbed::kIpOverheadBytes)
                     : testbed::Transmission{.arrival_time = send_time};
    if (shared.drop != testbed::LinkDrop::kNone) return;
    const auto queue_delay = client.receive_datagram(shared.arrival_time, datagram);
    if (queue_delay && send_time >= options_->measurement_time)
      queue_delays_.add_sample(shared.queue_delay + *queue_delay);
  });
  ++counters_.downlink_message_count;
  counters_.downlink_ip_bytes +=
      message.bytes.size() + (message.get_datagram_count() * testbed::kIpOverheadBytes);
}

void LoadThread::run_loop(const std::stop_token& stop_token) {
  const bool is_emulated = options_->access_links.is_emulated() || options_->has_external_links;
  TimePoint send_time;
  while (!stop_token.stop_requested()) {
    const std::span<const ReceivedMessage> messages =
        receive_batch_.receive_messages(socket_.get_descriptor(), 0);
    const auto system_time = std::chrono::system_clock::now();
    const TimePoint now = get_current_time();
    for (const ReceivedMessage& message : messages) {
      // With the kernel's timestamp, this thread's polling adds no jitter.
      const Duration age = is_emulated ? system_time - message.kernel_time.value_or(system_time) : 0ns;
      send_time = std::max(send_time, now - age);
      deliver_message(send_time, message);
    }
    // Otherwise, thousands of simultaneous clients time out while their datagrams wait in the shared socket.
    if (options_->pattern == RequestPattern::kSingleRequest && !receive_batch_.is_socket_drained()) continue;
    for (LinkedClient& client : clients_) client.advance_time(now, send_batch_);
    send_batch_.flush();
    counters_.uplink_packet_count = send_batch_.get_counters().datagrams;
    if (receive_batch_.is_socket_drained()) std::this_thread::sleep_until(now + kIdleSleep);
  }
}

}  // namespace rankcast
