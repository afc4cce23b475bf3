// The SocketDriver of Windows.
#pragma once

#include "runtime/socket_driver.hpp"

namespace rankcast {

/// Requires WSAStartup().
std::unique_ptr<SocketDriver> make_winsock_driver();

}  // namespace rankcast
