#include "mirror/server_addresses.hpp"

#include <thread>
#include <utility>

#include "runtime/platform.hpp"

namespace rankcast {
namespace {

constexpr Duration kAddressLifetime = 60s;

/// After the other addresses have accepted no connection, the failing one is the best for this time.
constexpr Duration kFailoverPause = 20s;
constexpr Duration kLookupPollInterval = 2ms;

/// A redirector can name any number of servers.
constexpr size_t kMaxServerCount = 64;

}  // namespace

Result<std::vector<IpAddress>> ServerAddresses::list_addresses(const std::string& server,
                                                               const std::atomic<bool>& is_cancelled) {
  while (!is_cancelled) {
    Result<std::vector<IpAddress>> addresses = poll_addresses(server);
    if (!addresses || !addresses->empty()) return addresses;
    std::this_thread::sleep_for(kLookupPollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "the request is cancelled");
}

Result<std::vector<IpAddress>> ServerAddresses::poll_addresses(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = get_current_time();
  if (servers_.size() >= kMaxServerCount && !servers_.contains(name)) servers_.clear();
  Server& server = servers_.try_emplace(name, Server{HostLookup(name), now + kAddressLifetime}).first->second;
  const HostLookup::Addresses& result = server.lookup.get_addresses();
  server.lookup.update_addresses(now, now >= server.expiry_time || !result);
  if (now >= server.expiry_time) server.expiry_time = now + kAddressLifetime;
  if (!result) return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
  const auto is_failed = [&](const SocketAddress& address) {
    return server.failed_addresses.contains(address.ip);
  };
  if (std::ranges::all_of(*result, is_failed)) server.failed_addresses.clear();
  std::vector<IpAddress> addresses;
  for (const SocketAddress& address : *result) {
    if (!is_failed(address)) addresses.push_back(address.ip);
  }
  return addresses;
}

bool ServerAddresses::has_failed_address(const std::string& server) {
  const std::scoped_lock lock(mutex_);
  const auto entry = servers_.find(server);
  return entry != servers_.end() && !entry->second.failed_addresses.empty();
}

bool ServerAddresses::has_failed(const std::string& server, const IpAddress& address) {
  const std::scoped_lock lock(mutex_);
  const auto entry = servers_.find(server);
  return entry != servers_.end() && entry->second.failed_addresses.contains(address);
}

void ServerAddresses::record_failure(const std::string& server, const std::optional<IpAddress>& address) {
  const std::scoped_lock lock(mutex_);
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return;
  Server& state = entry->second;
  const TimePoint now = get_current_time();
  state.lookup.update_addresses(now, true);
  if (address && now >= state.next_failover_time) {
    state.failed_addresses.insert(*address);
  } else if (!address && !std::exchange(state.failed_addresses, {}).empty()) {
    state.next_failover_time = now + kFailoverPause;
  }
}

}  // namespace rankcast
