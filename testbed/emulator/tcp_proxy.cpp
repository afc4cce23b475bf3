#include "testbed/emulator/tcp_proxy.hpp"

#include "io/system.hpp"

namespace rankcast::testbed {

TcpProxy::TcpProxy(Reactor& reactor) : reactor_(&reactor) {
  reactor.add_watch(sockets_.get_descriptor(), std::bind_front(&TcpProxy::read_sockets, this));
}

void TcpProxy::add_port(const NetworkPath& path, SegmentReceiver receiver) {
  ports_[path.socket_index] = {path.copy_with_protocol(TransportProtocol::kTcp), std::move(receiver)};
  sockets_.set_local_link(path.socket_index, LocalLink{reactor_->get_local_address(path.socket_index).ip});
}

void TcpProxy::remove_port(uint16_t socket_index) {
  ports_.erase(socket_index);
  std::erase_if(real_side_.counterparts, [&](const auto& entry) {
    const auto& [real_id, modelled_path] = entry;
    if (modelled_path.socket_index != socket_index) return false;
    sockets_.close_connection(real_id);
    model_.close_connection(modelled_path.connection_id);
    modelled_side_.counterparts.erase(modelled_path.connection_id);
    return true;
  });
}

void TcpProxy::start_listening() {
  auto descriptors = open_tcp_listeners(reactor_->get_local_address(ports_.begin()->first), 1);
  if (!descriptors) throw std::runtime_error(descriptors.error().message);
  sockets_.start_listening(TcpListener(std::move(descriptors->front()), {}), make_server_tls_context());
}

NetworkPath TcpProxy::find_or_open_counterpart(Side& side, Side& other_side, const NetworkPath& path) {
  const auto [entry, is_new] = side.counterparts.try_emplace(path.connection_id, path);
  if (is_new) {
    entry->second.connection_id = other_side.driver->open_connection(path, SegmentSize::kDefault);
    other_side.counterparts[entry->second.connection_id] = path;
  }
  return entry->second;
}

void TcpProxy::propagate_closures(Side& side, Side& other_side) {
  for (const ConnectionEvent& event : side.driver->take_events()) {
    if (const auto entry = side.counterparts.extract(event.connection_id)) {
      other_side.driver->close_connection(entry.mapped().connection_id);
      other_side.counterparts.erase(entry.mapped().connection_id);
    }
  }
}

void TcpProxy::handle_segment(uint16_t socket_index, ByteSpan segment) {
  const TimePoint now = get_current_time();
  model_.handle_segment(now, ports_.at(socket_index).path, segment,
                        [this](const NetworkPath& modelled_path, ByteSpan datagram) {
                          sockets_.send_datagram(
                              find_or_open_counterpart(modelled_side_, real_side_, modelled_path), datagram);
                        });
  reactor_->schedule_timer(timer_, now);
}

/// The request window of the client bounds the queue of the modelled connection.
void TcpProxy::read_sockets(TimePoint now) {
  sockets_.handle_ready_sockets(now, [this](const NetworkPath& real_path, ByteSpan datagram) {
    NetworkPath path = ports_.begin()->second.path;  // It matters only for an accepted connection.
    path.connection_id = real_path.connection_id;
    model_.send_datagram(find_or_open_counterpart(real_side_, modelled_side_, path).connection_id, datagram);
  });
  reactor_->schedule_timer(timer_, now);
}

void TcpProxy::flush(TimePoint now) {
  propagate_closures(real_side_, modelled_side_);
  propagate_closures(modelled_side_, real_side_);
  reactor_->schedule_timer(timer_, sockets_.flush(now));
  reactor_->schedule_timer(timer_, model_.flush(now, [&](const NetworkPath& path, ByteSpan segment) {
    if (const auto entry = ports_.find(path.socket_index); entry != ports_.end())
      entry->second.receiver(now, segment);
  }));
}

}  // namespace rankcast::testbed
