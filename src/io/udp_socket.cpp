#include "io/udp_socket.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <climits>

#include "io/native_address.hpp"
#include "io/socket_options.hpp"

namespace rankcast {
namespace {

std::array<uint32_t, SK_MEMINFO_VARS> get_memory_info(int descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size_bytes = sizeof values;
  ::getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size_bytes);
  return values;
}

// The FORCE options exceed net.core.rmem_max and net.core.wmem_max, and need CAP_NET_ADMIN.
void set_buffer_size(int descriptor, int force_option, int limited_option, size_t size_bytes) {
  const auto size = static_cast<int>(std::min<size_t>(size_bytes, INT_MAX / 2));
  if (!set_option(descriptor, SOL_SOCKET, force_option, size))
    set_option(descriptor, SOL_SOCKET, limited_option, size);
}

/// Sets the options that affect only speed, so their failures are ignored.
void tune_socket(int descriptor, size_t buffer_bytes) {
  set_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, buffer_bytes);
  set_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes);
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  // A dual-stack socket needs both options to report the ECN field.
  set_option(descriptor, IPPROTO_IP, IP_RECVTOS, 1);
  set_option(descriptor, IPPROTO_IPV6, IPV6_RECVTCLASS, 1);
}

bool configure_addressing(int descriptor, const IpAddress& local_ip) {
  // Datagrams fit MTU 1,280. Without the DF bit they also cross an IPv4 link below that, and a forged ICMP
  // message cannot lower the path MTU and thereby make segmented sends fail.
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT);
  const int needs_packet_info = is_wildcard(local_ip) ? 1 : 0;
  if (local_ip.is_ipv4()) return set_option(descriptor, IPPROTO_IP, IP_PKTINFO, needs_packet_info);
  return set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0) &&
         set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, needs_packet_info);
}

bool attach_steering_program(int descriptor, size_t socket_count, size_t byte_offset, size_t reserved_count) {
  // The program sees the UDP payload. A load past its end returns 0, which selects the first socket.
  std::array<sock_filter, 5> instructions{{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = static_cast<uint32_t>(byte_offset)},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jt = 2, .k = 0},
      {.code = BPF_ALU | BPF_MOD | BPF_K, .k = static_cast<uint32_t>(socket_count - reserved_count)},
      // NOLINTNEXTLINE(misc-redundant-expression): BPF_ADD and BPF_K are both 0.
      {.code = BPF_ALU | BPF_ADD | BPF_K, .k = static_cast<uint32_t>(reserved_count)},
      {.code = BPF_RET | BPF_A},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  return set_option(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program);
}

tl::unexpected<Error> make_socket_error(std::string_view operation, const SocketAddress& address) {
  const ErrorCode code = errno == EADDRNOTAVAIL ? ErrorCode::kInvalidArgument : ErrorCode::kIo;
  return make_error(code, "cannot {} UDP socket {}: {}", operation, address.to_string(), describe_errno());
}

}  // namespace

Result<UdpSocket> UdpSocket::open(const UdpSocketOptions& options) {
  return open(options, PortSharing::kExclusive);
}

Result<UdpSocket> UdpSocket::open(const UdpSocketOptions& options, PortSharing sharing) {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  SocketAddress address = options.local_address;
  FileDescriptor descriptor(::socket(address.ip.is_ipv4() ? AF_INET : AF_INET6, kType, 0));
  if (!descriptor.is_valid() && errno == EAFNOSUPPORT && address.ip == IpAddress{}) {
    address.ip = IpAddress::from_ipv4(0);  // The kernel has no IPv6 support.
    descriptor = FileDescriptor(::socket(AF_INET, kType, 0));
  }
  if (!descriptor.is_valid() || !configure_addressing(descriptor.get(), address.ip) ||
      !set_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, sharing == PortSharing::kShared ? 1 : 0)) {
    return make_socket_error("open", address);
  }
  tune_socket(descriptor.get(), options.buffer_bytes);
  RANKCAST_RETURN_IF_ERROR(bind_to_interface(descriptor.get(), options.interface_name));
  NativeAddress native = to_native_address(address);
  if (::bind(descriptor.get(), native.get(), native.size_bytes) != 0 ||
      ::getsockname(descriptor.get(), native.get(), &native.size_bytes) != 0) {
    return make_socket_error("bind", address);
  }
  // A reply from an address of a local route, as on an anycast server, needs it.
  if (address.ip == IpAddress{}) set_option(descriptor.get(), IPPROTO_IP, IP_FREEBIND, 1);
  return UdpSocket(std::move(descriptor), to_socket_address(native), options.interface_name);
}

Result<std::vector<UdpSocket>> UdpSocket::open_group(const UdpSocketOptions& options, size_t count,
                                                     size_t steering_byte_offset, size_t reserved_count) {
  // The first socket gets SO_REUSEPORT only after bind(). Otherwise it would join the group of another
  // process on the same port instead of failing.
  Result<UdpSocket> first_socket = open(options, PortSharing::kExclusive);
  RANKCAST_RETURN_IF_ERROR(first_socket);
  UdpSocketOptions member_options = options;
  member_options.local_address = first_socket->get_local_address();
  const int first_descriptor = first_socket->get_descriptor();
  std::vector<UdpSocket> sockets;
  sockets.push_back(std::move(*first_socket));
  if (count == 1) return sockets;

  set_option(first_descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  while (sockets.size() < count) {
    Result<UdpSocket> socket = open(member_options, PortSharing::kShared);
    RANKCAST_RETURN_IF_ERROR(socket);
    sockets.push_back(std::move(*socket));
  }
  if (!attach_steering_program(first_descriptor, count, steering_byte_offset, reserved_count)) {
    return make_socket_error("attach the steering program to", member_options.local_address);
  }
  return sockets;
}

void UdpSocket::set_receive_buffer_size(size_t size_bytes) {
  set_buffer_size(descriptor_.get(), SO_RCVBUFFORCE, SO_RCVBUF, size_bytes);
}

uint64_t UdpSocket::get_overflow_count() const {
  return get_memory_info(descriptor_.get())[SK_MEMINFO_DROPS];
}

std::optional<std::string> UdpSocket::check_buffer_size(size_t expected_bytes) const {
  // The kernel reports twice the granted size, to account for its metadata.
  const size_t granted_bytes = get_memory_info(descriptor_.get())[SK_MEMINFO_RCVBUF] / 2;
  if (granted_bytes >= expected_bytes) return std::nullopt;
  return fmt::format(
      "the UDP receive buffer is limited to {0} bytes, which can drop packets at high rates; raise the limit "
      "with: sysctl -w net.core.rmem_max={1} net.core.wmem_max={1}",
      granted_bytes, expected_bytes);
}

}  // namespace rankcast
