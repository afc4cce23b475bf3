#include "windows/winsock_driver.hpp"

#include "io/native_address.hpp"
#include "windows/network_adapters.hpp"
#include "windows/win32.hpp"

namespace rankcast {
namespace {

constexpr int kDatagramBufferBytes = 8 << 20;

/// CREATE_WAITABLE_TIMER_HIGH_RESOLUTION, which the headers of MinGW-w64 10 lack.
constexpr DWORD kHighResolutionTimerFlag = 2;

class Socket {
 public:
  Socket(bool is_ipv4, int type)
      : is_ipv4_(is_ipv4),
        handle_(::WSASocketW(is_ipv4 ? AF_INET : AF_INET6, type, 0, nullptr, 0,
                             WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT)) {}
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() { ::closesocket(handle_); }

  [[nodiscard]] SOCKET get_handle() const { return handle_; }

  void set_option(int level, int name, DWORD value) const {
    ::setsockopt(handle_, level, name, reinterpret_cast<const char*>(&value), sizeof value);
  }

  /// A dual-stack socket takes IPv4 addresses only in their mapped form.
  [[nodiscard]] NativeAddress convert_address(const SocketAddress& address) const {
    if (is_ipv4_) return to_native_address(address);
    return {.storage = {.sin6_family = AF_INET6,
                        .sin6_port = htons(address.port),
                        .sin6_addr = to_native_ipv6(address.ip)}};
  }

  /// Binds the socket, makes it non-blocking, and lets `network_events` set `event`.
  Result<> attach_to_link(const LocalLink& link, HANDLE event, int network_events) const {
    if (!link.interface_name.empty()) {
      const unsigned index = find_adapter_index(link.interface_name);
      if (index == 0)
        return make_error(ErrorCode::kInvalidArgument,
                          "cannot use network interface {}: it is missing or down", link.interface_name);
      set_option(IPPROTO_IP, IP_UNICAST_IF, htonl(index));
      set_option(IPPROTO_IPV6, IPV6_UNICAST_IF, index);
    }
    const IpAddress wildcard = is_ipv4_ ? IpAddress::from_ipv4(0) : IpAddress();
    const SocketAddress address{is_wildcard(link.source_address) ? wildcard : link.source_address};
    NativeAddress native = convert_address(address);
    if (::bind(handle_, native.get(), native.size_bytes) == 0 &&
        ::WSAEventSelect(handle_, event, network_events) == 0)
      return {};
    const int error_code = ::WSAGetLastError();
    return make_error(error_code == WSAEADDRNOTAVAIL ? ErrorCode::kInvalidArgument : ErrorCode::kIo,
                      "cannot bind a socket to {}: {}", address.to_string(),
                      describe_windows_error(error_code));
  }

 private:
  bool is_ipv4_;
  SOCKET handle_;
};

class WinsockDatagramSocket final : public DatagramSocket, public Socket {
 public:
  explicit WinsockDatagramSocket(bool is_ipv4) : Socket(is_ipv4, SOCK_DGRAM) {
    if (!is_ipv4) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(SOL_SOCKET, SO_RCVBUF, kDatagramBufferBytes);
    set_option(SOL_SOCKET, SO_SNDBUF, kDatagramBufferBytes);
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    NativeAddress native = convert_address(destination);
    ::sendto(get_handle(), reinterpret_cast<const char*>(datagram.data()), static_cast<int>(datagram.size()),
             0, native.get(), native.size_bytes);
  }

  std::optional<ReceivedDatagram> receive_datagram(MutableByteSpan buffer) override {
    while (true) {
      NativeAddress source;
      const int size_bytes = ::recvfrom(get_handle(), reinterpret_cast<char*>(buffer.data()),
                                        static_cast<int>(buffer.size()), 0, source.get(), &source.size_bytes);
      if (size_bytes >= 0) return ReceivedDatagram{to_socket_address(source), buffer.first(size_bytes)};
      // The first two report an ICMP message about an earlier datagram.
      constexpr std::array kSkippedErrors{WSAECONNRESET, WSAENETRESET, WSAEMSGSIZE};
      if (std::ranges::count(kSkippedErrors, ::WSAGetLastError()) == 0) return std::nullopt;
    }
  }
};

class WinsockStreamSocket final : public StreamSocket, public Socket {
 public:
  explicit WinsockStreamSocket(bool is_ipv4) : Socket(is_ipv4, SOCK_STREAM) {
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  }

  std::optional<size_t> send_bytes(ByteSpan bytes) override {
    return transfer_bytes([&] {
      return ::send(get_handle(), reinterpret_cast<const char*>(bytes.data()), static_cast<int>(bytes.size()),
                    0);
    });
  }

  std::optional<size_t> receive_bytes(MutableByteSpan buffer) override {
    return transfer_bytes([&] {
      return ::recv(get_handle(), reinterpret_cast<char*>(buffer.data()), static_cast<int>(buffer.size()), 0);
    });
  }

  /// FD_WRITE occurs only after a send that would block.
  void watch_output(bool /*is_watched*/) override {}

 private:
  std::optional<size_t> transfer_bytes(const auto& transfer) {
    if (!connect_error_) {
      WSANETWORKEVENTS events{};
      if (::WSAEnumNetworkEvents(get_handle(), nullptr, &events) != 0) return std::nullopt;
      if ((events.lNetworkEvents & FD_CONNECT) == 0) return 0;
      connect_error_ = events.iErrorCode[FD_CONNECT_BIT];
    }
    if (connect_error_ != 0) return std::nullopt;
    const int result = transfer();
    if (result > 0) return result;
    return result < 0 && ::WSAGetLastError() == WSAEWOULDBLOCK ? std::optional<size_t>(0) : std::nullopt;
  }

  std::optional<int> connect_error_;  ///< nullopt while the socket connects.
};

class WinsockDriver final : public SocketDriver {
 public:
  WinsockDriver() { check_windows_call(event_ && timer_, "CreateEvent or CreateWaitableTimerEx"); }

  Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(const LocalLink& link) override {
    auto socket = std::make_unique<WinsockDatagramSocket>(link.source_address.is_ipv4());
    if (socket->get_handle() == INVALID_SOCKET && is_wildcard(link.source_address))
      socket = std::make_unique<WinsockDatagramSocket>(true);  // The system has no IPv6.
    RANKCAST_RETURN_IF_ERROR(socket->attach_to_link(link, event_.get(), FD_READ));
    return socket;
  }

  /// Windows cannot limit the segment size of one socket.
  std::unique_ptr<StreamSocket> connect_stream_socket(const LocalLink& link, const SocketAddress& remote,
                                                      SegmentSize /*segment_size*/) override {
    auto socket = std::make_unique<WinsockStreamSocket>(remote.ip.is_ipv4());
    NativeAddress native = socket->convert_address(remote);
    const bool is_connecting =
        socket->attach_to_link(link, event_.get(), FD_CONNECT | FD_READ | FD_WRITE | FD_CLOSE) &&
        (::connect(socket->get_handle(), native.get(), native.size_bytes) == 0 ||
         ::WSAGetLastError() == WSAEWOULDBLOCK);
    return is_connecting ? std::move(socket) : nullptr;
  }

  void wait_for_sockets(Duration timeout) override {
    const LARGE_INTEGER due_time{.QuadPart = -1 - (timeout / 100ns)};
    check_windows_call(::SetWaitableTimer(timer_.get(), &due_time, 0, nullptr, nullptr, FALSE),
                       "SetWaitableTimer");
    const std::array handles{event_.get(), timer_.get()};
    ::WaitForMultipleObjects(handles.size(), handles.data(), FALSE, INFINITE);
  }

  void interrupt_wait() override { ::SetEvent(event_.get()); }

 private:
  /// All sockets share it. Each read sets it again if input remains.
  Handle event_{::CreateEventW(nullptr, FALSE, FALSE, nullptr)};

  /// The timeout of a wait would have a resolution of 15.6 ms.
  Handle timer_{::CreateWaitableTimerExW(nullptr, nullptr, kHighResolutionTimerFlag, TIMER_ALL_ACCESS)};
};

}  // namespace

std::unique_ptr<SocketDriver> make_winsock_driver() { return std::make_unique<WinsockDriver>(); }

}  // namespace rankcast
