// The upstream end of a link that another shard emulates. It relays between the tunnel and the node.
#pragma once

#include "testbed/emulator/emulated_link.hpp"

namespace rankcast::testbed {

/// A bootstrap router has a link to every client. The socket is therefore opened for the first datagram, and
/// closed after `idle_timeout` without a datagram in either direction, like a mapping of a NAT.
class RemoteLink {
 public:
  RemoteLink(Reactor& reactor, const PortFactory& make_tunnel_port, PortFactory make_node_port,
             std::optional<Duration> idle_timeout);
  RemoteLink(const RemoteLink&) = delete;
  RemoteLink& operator=(const RemoteLink&) = delete;

  void rebind_address();

 private:
  void send_to_node(TimePoint now, ByteSpan datagram, EcnCodepoint ecn);
  void close_if_idle(TimePoint now);

  Reactor* reactor_;
  PortFactory make_node_port_;
  std::optional<Duration> idle_timeout_;
  std::unique_ptr<Port> tunnel_port_;
  std::unique_ptr<Port> node_port_;
  TimePoint last_datagram_time_;
  Timer idle_timer_{.callback = std::bind_front(&RemoteLink::close_if_idle, this)};
};

}  // namespace rankcast::testbed
