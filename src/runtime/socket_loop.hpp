// The NodeLoop of a client on any SocketDriver. It reads every socket after each wait, which suits a few.
#pragma once

#include "runtime/node_loop.hpp"

namespace rankcast {

std::unique_ptr<NodeLoop> make_socket_loop(std::unique_ptr<SocketDriver> driver);

}  // namespace rankcast
