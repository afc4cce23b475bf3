#include "bench/router/load_thread.hpp"

#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr uint32_t kLoopbackNetwork = 0x7F000000;
constexpr Duration kIdleSleep = 100us;

testbed::DirectionParameters sample_link(const LoadOptions& options, size_t client_index) {
  if (options.max_rate_mbps == 0) return {};
  Random random(client_index);
  const double rate_mbps = random.sample_log_uniform(options.min_rate_mbps, options.max_rate_mbps);
  const Duration rtt = from_seconds(random.sample_log_uniform(0.02, 0.06));
  return testbed::make_symmetric_link(rate_mbps, rtt, random.sample_log_uniform(0.01, 0.08)).downlink;
}

}  // namespace

LinkedClient::LinkedClient(const LoadOptions& options, size_t client_index, const NetworkPath& path)
    : path_(path),
      client_(options, client_index, path),
      is_emulated_(options.max_rate_mbps > 0),
      downlink_(sample_link(options, client_index), (2 * client_index) + options.client_count),
      uplink_(downlink_.get_parameters(), (2 * client_index) + options.client_count + 1),
      deadline_(options.connect_time +
                ((options.request_time - options.connect_time) * client_index / options.client_count / 2)) {}

void LinkedClient::receive_datagram(TimePoint now, ByteSpan datagram) {
  if (!is_emulated_) {
    client_.handle_datagram(now, path_, datagram);
    deadline_ = now;
    return;
  }
  const auto transmission = downlink_.transmit_packet(now, datagram.size() + testbed::kIpOverheadBytes);
  if (transmission.drop == testbed::LinkDrop::kNone && datagram.size() <= kMaxDatagramBytes) {
    downlink_queue_.emplace_back(transmission.arrival_time, datagram);
  }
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
    : socket_(UdpSocket::open({.local_address = {IpAddress::from_ipv4(0)},
                               .interface_name = "lo",
                               .buffer_bytes = size_t{64} << 20})
                  .value()),
      drains_socket_before_timers_(options.pattern == RequestPattern::kSingleRequest) {
  send_batch_.set_socket(0, socket_.get_descriptor());
  for (size_t index = thread_index; index < options.client_count; index += options.thread_count) {
    // The last two bytes of the address are the position in `clients_`.
    const auto address =
        static_cast<uint32_t>(kLoopbackNetwork | ((thread_index + 1) << 16) | clients_.size());
    clients_.emplace_back(options, index, NetworkPath{options.router_address, IpAddress::from_ipv4(address)});
  }
  thread_ = std::jthread(std::bind_front(&LoadThread::run_loop, this));
}

void LoadThread::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const std::span<const ReceivedMessage> messages =
        receive_batch_.receive_messages(socket_.get_descriptor(), 0);
    const TimePoint now = get_current_time();
    for (const ReceivedMessage& message : messages) {
      LinkedClient& client = clients_.at(load_big_endian(&message.path.local.bytes[14], 2));
      message.visit_datagrams([&](ByteSpan datagram) { client.receive_datagram(now, datagram); });
    }
    if (drains_socket_before_timers_ && !receive_batch_.is_socket_drained()) continue;
    for (LinkedClient& client : clients_) client.advance_time(now, send_batch_);
    send_batch_.flush();
    if (receive_batch_.is_socket_drained()) std::this_thread::sleep_until(now + kIdleSleep);
  }
}

}  // namespace rankcast
