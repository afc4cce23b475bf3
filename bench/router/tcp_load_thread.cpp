#include "bench/router/tcp_load_thread.hpp"

#include "io/event_loop.hpp"

namespace rankcast {
namespace {

constexpr Duration kRequestInterval = 10ms;

}  // namespace

TcpLoadThread::TcpLoadThread(const LoadOptions& load_options, const PatternCatalog& pattern_catalog)
    : LoadThread(load_options, pattern_catalog), ReaderTable(static_cast<LoadThread&>(*this)) {
  for (size_t index = options->get_udp_client_count(); index < options->client_count; ++index)
    readers_.emplace_back(*this, faces, index);
}

void TcpLoadThread::run_loop(const std::stop_token& stop_token) {
  stop_token_ = stop_token;
  EventLoop loop;
  // The socket of a path selects the source address of its connection.
  for (size_t index = options->get_udp_client_count(); index < options->client_count; ++index) {
    const IpAddress address =
        options->get_client_address(index % options->thread_count, index / options->thread_count);
    loop.add_socket(UdpSocket::open({.local_address = {address}}).value());
  }
  loop.run_node(*this, [&] { return stop_token.stop_requested(); });
}

TimePoint TcpLoadThread::poll(TimePoint now, DatagramSink& sink) {
  if (stop_token_.stop_requested()) return kNoDeadline;
  advance_timeline(now);
  if (now >= request_time_) {
    request_time_ = now + kRequestInterval;
    while (readers_by_face_.size() < readers_.size() &&
           readers_[readers_by_face_.size()].get_start_time() <= now)
      open_next_face();
    for (const auto& [face_id, reader] : readers_by_face_) {
      limit_rate(*reader);
      reader->send_requests(now);
    }
  }
  return std::min(request_time_, faces.poll(now, sink));
}

void TcpLoadThread::open_next_face() {
  const auto socket_index = static_cast<uint16_t>(readers_by_face_.size());
  ContentReader& reader = readers_[socket_index];
  reader.open_face(
      NetworkPath{options->router_address, {}, socket_index}.copy_with_protocol(TransportProtocol::kTcp));
  readers_by_face_[reader.get_face_id()] = &reader;
}

void TcpLoadThread::limit_rate(const ContentReader& reader) {
  const bool is_served = reader.get_service_state() == ServiceState::kServed;
  const double rate_bps =
      std::min(reader.get_capacity_bps(), is_served ? INFINITY : options->get_port_share_bps());
  if (options->emulates_links())
    faces.set_receive_rate_limit(reader.get_face_id(), rate_bps / 8 / kIpBytesPerSlice);
}

}  // namespace rankcast
