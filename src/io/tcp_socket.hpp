// Creates non-blocking TCP sockets. See journal/tcp-transport.md for their options.
#pragma once

#include "io/file_descriptor.hpp"
#include "runtime/socket_driver.hpp"

namespace rankcast {

/// Opens `count` listening sockets on one port. The kernel spreads connections over them. Fails if another
/// socket, in any process, has the port.
Result<std::vector<FileDescriptor>> open_tcp_listeners(const SocketAddress& address, size_t count);

/// Returns the address to which a socket is bound.
SocketAddress get_bound_address(int descriptor);

/// Selects BBR for the connections of a listening socket. An error names the commands that allow it.
Result<> enable_bbr(int descriptor);

/// Starts to connect. The result is invalid if that has failed at once.
FileDescriptor connect_tcp_socket(const LocalLink& link, const SocketAddress& remote,
                                  SegmentSize segment_size, uint16_t source_port = 0);

}  // namespace rankcast
