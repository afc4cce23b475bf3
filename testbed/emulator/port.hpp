// Where one end of an emulated link meets a process or another shard.
#pragma once

#include "testbed/emulator/reactor.hpp"

namespace rankcast::testbed {

using PortReceiver = std::function<void(TimePoint receive_time, ByteSpan datagram)>;

class Port {
 public:
  Port() = default;
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  virtual ~Port() = default;

  virtual void send_datagram(ByteSpan datagram) = 0;

  /// Gives the port a new address, and drops what arrives at the old one.
  virtual void rebind_address() {}
};

/// A socket with a loopback address of its own, so that per-address limits see each link as one host.
class SocketPort final : public Port {
 public:
  /// Without `remote_address`, the port sends to the source of the last datagram.
  SocketPort(Reactor& reactor, std::optional<SocketAddress> remote_address, PortReceiver receiver);
  ~SocketPort() override { reactor_->close_socket(socket_index_); }

  void send_datagram(ByteSpan datagram) override;
  void rebind_address() override { reactor_->close_socket(std::exchange(socket_index_, open_socket())); }
  [[nodiscard]] const SocketAddress& get_local_address() const {
    return reactor_->get_local_address(socket_index_);
  }

 private:
  uint16_t open_socket();

  Reactor* reactor_;
  std::optional<SocketAddress> remote_address_;
  bool is_remote_address_fixed_;
  PortReceiver receiver_;
  uint16_t socket_index_;
};

}  // namespace rankcast::testbed
