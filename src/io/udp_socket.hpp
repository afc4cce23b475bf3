// A bound UDP socket. EventLoop sends and receives on it.
#pragma once

#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"
#include "io/file_descriptor.hpp"

namespace rankcast {

struct UdpSocketOptions {
  /// The default, [::]:0, is an ephemeral port on all IPv4 and IPv6 addresses.
  SocketAddress local_address;

  /// If not empty, the socket sends and receives only through this network interface.
  std::string interface_name;

  /// The requested size of the receive buffer and of the send buffer. The kernel can grant less.
  size_t buffer_bytes = size_t{8} << 20;
};

class UdpSocket {
 public:
  static Result<UdpSocket> open(const UdpSocketOptions& options);

  /// Opens `count` sockets on one port. The kernel delivers each datagram to the socket with index
  /// (datagram[steering_byte_offset] mod count). Fails if another socket, in any process, has the port.
  /// The first `reserved_count` sockets are skipped, except that a byte of 0 always selects the first.
  static Result<std::vector<UdpSocket>> open_group(const UdpSocketOptions& options, size_t count,
                                                   size_t steering_byte_offset, size_t reserved_count = 0);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  /// Returns the bound address, with the port that the kernel has assigned.
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }
  [[nodiscard]] const std::string& get_interface_name() const { return interface_name_; }

  /// Returns the number of messages that the kernel has dropped. OverflowCounter converts it to datagrams.
  [[nodiscard]] uint64_t get_overflow_count() const;

  /// Returns a message that names the sysctl to raise if the receive buffer is below `expected_bytes`.
  [[nodiscard]] std::optional<std::string> check_buffer_size(size_t expected_bytes) const;

  /// Without CAP_NET_ADMIN, the kernel limits it to net.core.rmem_max.
  void set_receive_buffer_size(size_t size_bytes);

 private:
  enum class PortSharing : uint8_t { kExclusive, kShared };

  static Result<UdpSocket> open(const UdpSocketOptions& options, PortSharing sharing);

  UdpSocket(FileDescriptor descriptor, const SocketAddress& local_address, std::string interface_name)
      : descriptor_(std::move(descriptor)),
        local_address_(local_address),
        interface_name_(std::move(interface_name)) {}

  FileDescriptor descriptor_;
  SocketAddress local_address_;
  std::string interface_name_;
};

}  // namespace rankcast
