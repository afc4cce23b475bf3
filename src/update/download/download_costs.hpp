// The bytes that the ways to a version would download. A preloaded generation costs nothing.
// The functions can block.
#pragma once

#include "update/reader/remote_tree.hpp"

namespace rankcast {

uint64_t count_download_bytes(const RemoteTree& remote, const FrameRequest& request);

/// Returns the cheapest chain from `installed` that uses no unavailable ancestor. It needs the plan.
std::vector<ChainStep> find_cheapest_chain(const RemoteTree& remote, const VersionIdentity& installed);

/// Returns the bytes of RemoteTree::list_installation_ranges(), or 0 if they are preloaded. It samples the
/// ends of each range.
uint64_t estimate_installation_bytes(const RemoteTree& remote);

}  // namespace rankcast
