// Reads all of the kernel's routing tables and policy rules over rtnetlink(7).
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/address.hpp"

namespace rankcast {

/// Returns the interfaces that are a next hop of an IPv4 or IPv6 route to the Internet, in any table. That is
/// a default route, or one of the short prefixes with which a VPN overrides it.
std::set<std::string> list_routed_interfaces();

/// Returns the address to which a socket must be bound if the interface's only IPv4 routes to the Internet
/// are in tables that a rule selects by source address. Without it, the kernel skips such rules.
std::optional<IpAddress> find_policy_source_address(const std::string& interface_name);

}  // namespace rankcast
