// Joins each real TLS connection of a process to a modelled connection, whose segments cross an emulated
// link.
#pragma once

#include "io/tcp_connections.hpp"
#include "testbed/emulator/reactor.hpp"
#include "testbed/tcp_model/tcp_model.hpp"

namespace rankcast::testbed {

/// It must outlive Reactor::run_loop().
class TcpProxy {
 public:
  using SegmentReceiver = std::function<void(TimePoint now, ByteSpan segment)>;

  explicit TcpProxy(Reactor& reactor);
  TcpProxy(const TcpProxy&) = delete;
  TcpProxy& operator=(const TcpProxy&) = delete;

  /// Serves the end of a link that has the UDP socket `path.socket_index`. A new modelled connection leads to
  /// a real one, from that socket's IP address to `path.remote`.
  void add_port(const NetworkPath& path, SegmentReceiver receiver);

  /// Closes the port's real connections, and sends nothing more to its link.
  void remove_port(uint16_t socket_index);

  /// Accepts real connections at the address of the proxy's only port.
  void start_listening();

  void handle_segment(uint16_t socket_index, ByteSpan segment);

 private:
  struct PortEntry {
    NetworkPath path;
    SegmentReceiver receiver;
  };

  struct Side {
    ConnectionDriver* driver = nullptr;
    std::map<ConnectionId, NetworkPath> counterparts;  ///< The connections of the other side.
  };

  static NetworkPath find_or_open_counterpart(Side& side, Side& other_side, const NetworkPath& path);
  static void propagate_closures(Side& side, Side& other_side);
  void read_sockets(TimePoint now);
  void flush(TimePoint now);

  Reactor* reactor_;
  TcpConnections sockets_;
  TcpModel model_;
  Side real_side_{&sockets_};
  Side modelled_side_{&model_};
  std::map<uint16_t, PortEntry> ports_;
  Timer timer_{.callback = std::bind_front(&TcpProxy::flush, this)};
};

}  // namespace rankcast::testbed
