#include "io/tcp_socket.hpp"

#include <netinet/tcp.h>

#include "io/native_address.hpp"
#include "io/socket_options.hpp"

namespace rankcast {
namespace {

/// Bounds the kernel memory of a client that does not read, and the delay of an urgent slice.
constexpr int kMaxUnsentBytes = 64 << 10;

/// Clients send only requests.
constexpr int kListenerReceiveBufferBytes = 32 << 10;

/// TcpListener accepts these in 2 s. In a longer queue, each connection would wait until its client is about
/// to abandon it, and the attempts that replace them would keep the queue full.
constexpr int kListenBacklog = 1000;

/// Unacknowledged or unsent bytes end a connection after this time, even one that is closed.
constexpr unsigned kUserTimeoutMs = 15'000;

/// The default of RFC 9293, which fits every IPv4 path.
constexpr int kMinimumSegmentBytes = 536;

FileDescriptor open_tcp_socket(const IpAddress& address) {
  FileDescriptor descriptor(
      ::socket(address.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return descriptor;
  set_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMs);
  // Requests are a thin stream, on which random loss would double the retransmission timeout repeatedly.
  set_option(descriptor.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  return descriptor;
}

bool bind_tcp_socket(int descriptor, const SocketAddress& address) {
  NativeAddress native = to_native_address(address);
  return ::bind(descriptor, native.get(), native.size_bytes) == 0;
}

}  // namespace

Result<std::vector<FileDescriptor>> open_tcp_listeners(const SocketAddress& address, size_t count) {
  std::vector<FileDescriptor> listeners;
  while (listeners.size() < count) {
    const bool is_first = listeners.empty();
    const int descriptor = listeners.emplace_back(open_tcp_socket(address.ip)).get();
    // The first socket gets SO_REUSEPORT only after bind(), so that it cannot join another process's group.
    const bool is_listening =
        descriptor >= 0 && (address.ip.is_ipv4() || set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0)) &&
        set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kListenerReceiveBufferBytes) &&
        set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1) &&
        set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, is_first ? 0 : 1) &&
        bind_tcp_socket(descriptor, is_first ? address : get_bound_address(listeners.front().get())) &&
        set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, count > 1 ? 1 : 0) &&
        ::listen(descriptor, kListenBacklog) == 0;
    if (!is_listening)
      return make_error(ErrorCode::kIo, "cannot listen on TCP {}: {}", address.to_string(), describe_errno());
  }
  return listeners;
}

SocketAddress get_bound_address(int descriptor) {
  NativeAddress native;
  throw_if_failed(::getsockname(descriptor, native.get(), &native.size_bytes), "getsockname");
  return to_socket_address(native);
}

Result<> enable_bbr(int descriptor) {
  if (set_option(descriptor, IPPROTO_TCP, TCP_CONGESTION, "bbr")) return {};
  return make_error(
      ErrorCode::kOther,
      "TCP cannot use BBR ({}), so it is slow on lossy links; allow it with: modprobe tcp_bbr && "
      "sysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'",
      describe_errno());
}

FileDescriptor connect_tcp_socket(const LocalLink& link, const SocketAddress& remote,
                                  SegmentSize segment_size, uint16_t source_port) {
  FileDescriptor descriptor = open_tcp_socket(remote.ip);
  if (segment_size == SegmentSize::kMinimum)
    set_option(descriptor.get(), IPPROTO_TCP, TCP_MAXSEG, kMinimumSegmentBytes);
  NativeAddress native = to_native_address(remote);
  const bool has_source_address = !is_wildcard(link.source_address);
  const IpAddress wildcard = remote.ip.is_ipv4() ? IpAddress::from_ipv4(0) : IpAddress{};
  const SocketAddress source{has_source_address ? link.source_address : wildcard, source_port};
  const bool is_connecting =
      bind_to_interface(descriptor.get(), link.interface_name) &&
      ((!has_source_address && source_port == 0) || bind_tcp_socket(descriptor.get(), source)) &&
      (::connect(descriptor.get(), native.get(), native.size_bytes) == 0 || errno == EINPROGRESS);
  return is_connecting ? std::move(descriptor) : FileDescriptor();
}

}  // namespace rankcast
