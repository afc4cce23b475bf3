// Where one end of an emulated link meets a process or another shard.
#pragma once

#include "testbed/emulator/tcp_proxy.hpp"

namespace rankcast::testbed {

/// The payload of a jumbo frame fits.
inline constexpr size_t kMaxLinkDatagramBytes = 9000;

class Port {
 public:
  Port() = default;
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  virtual ~Port() = default;

  virtual void send_datagram(ByteSpan datagram, EcnCodepoint ecn) = 0;

  /// Gives the port a new address, and drops what arrives at the old one.
  virtual void rebind_address() {}
};

/// Returns the loopback address of the NAT of a shared link.
IpAddress get_public_address(size_t shared_link_index);

/// A socket with a loopback address of its own, so that per-address limits see each link as one host.
class SocketPort final : public Port {
 public:
  /// Without `remote_address`, the port sends to the source of the last datagram. With `shared_ip`, it has
  /// only a port number of its own. Without `tcp_proxy`, it carries only UDP.
  SocketPort(Reactor& reactor, TcpProxy* tcp_proxy, std::optional<SocketAddress> remote_address,
             MessageReceiver receiver, std::optional<IpAddress> shared_ip = std::nullopt);
  ~SocketPort() override { close_socket(socket_index_); }

  void send_datagram(ByteSpan datagram, EcnCodepoint ecn) override;
  void rebind_address() override { close_socket(std::exchange(socket_index_, open_socket())); }
  [[nodiscard]] const SocketAddress& get_local_address() const {
    return reactor_->get_local_address(socket_index_);
  }

 private:
  uint16_t open_socket();
  void close_socket(uint16_t socket_index);

  Reactor* reactor_;
  TcpProxy* tcp_proxy_;
  std::optional<SocketAddress> remote_address_;
  bool is_remote_address_fixed_;
  MessageReceiver receiver_;
  std::optional<IpAddress> shared_ip_;
  uint16_t socket_index_;
};

}  // namespace rankcast::testbed
