// The file in which paths remember good routers. It holds only hints, so every error is ignored.
#pragma once

#include "base/address.hpp"
#include "rankcast/fetch.hpp"

namespace rankcast::client {

std::vector<SocketAddress> load_remembered_routers(const Path& path);

/// Keeps the entries of other paths. It never replaces a file that is not a router cache.
void store_remembered_routers(const Path& path, const std::vector<SocketAddress>& routers);

}  // namespace rankcast::client
