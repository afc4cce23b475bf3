#include "testbed/emulator/remote_link.hpp"

namespace rankcast::testbed {

RemoteLink::RemoteLink(Reactor& reactor, const PortFactory& make_tunnel_port, PortFactory make_node_port,
                       std::optional<Duration> idle_timeout)
    : reactor_(&reactor),
      make_node_port_(std::move(make_node_port)),
      idle_timeout_(idle_timeout),
      tunnel_port_(make_tunnel_port(std::bind_front(&RemoteLink::send_to_node, this))) {}

void RemoteLink::rebind_address() {
  if (node_port_) node_port_->rebind_address();
}

void RemoteLink::send_to_node(TimePoint now, ByteSpan datagram, EcnCodepoint ecn) {
  if (!node_port_) {
    node_port_ = make_node_port_([this](TimePoint receive_time, ByteSpan reply, EcnCodepoint reply_ecn) {
      last_datagram_time_ = receive_time;
      tunnel_port_->send_datagram(reply, reply_ecn);
    });
    if (idle_timeout_) reactor_->schedule_timer(idle_timer_, now + *idle_timeout_);
  }
  last_datagram_time_ = now;
  node_port_->send_datagram(datagram, ecn);
}

void RemoteLink::close_if_idle(TimePoint now) {
  if (const TimePoint deadline = last_datagram_time_ + *idle_timeout_; now < deadline) {
    reactor_->schedule_timer(idle_timer_, deadline);
  } else {
    node_port_.reset();
  }
}

}  // namespace rankcast::testbed
