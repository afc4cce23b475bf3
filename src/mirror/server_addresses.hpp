// Chooses the addresses of the servers and proxies of one mirror. All of its connections share the object.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "proxy/host_lookup.hpp"

namespace rankcast {

class ServerAddresses {
 public:
  /// Returns the addresses of HOST:PORT that have not failed, or all of them if all have. It blocks until the
  /// first lookup has ended.
  Result<std::vector<IpAddress>> list_addresses(const std::string& server,
                                                const std::atomic<bool>& is_cancelled);

  /// `address` is that of the connection, or nullopt if no address has accepted one.
  void record_failure(const std::string& server, const std::optional<IpAddress>& address);

  /// Returns whether list_addresses() omits any address.
  bool has_failed_address(const std::string& server);
  bool has_failed(const std::string& server, const IpAddress& address);

 private:
  struct Server {
    HostLookup lookup;
    TimePoint expiry_time;  ///< Of its addresses.
    std::set<IpAddress> failed_addresses;
    TimePoint next_failover_time = TimePoint::min();
  };

  /// Returns no address during the first lookup.
  Result<std::vector<IpAddress>> poll_addresses(const std::string& name);

  std::mutex mutex_;
  std::map<std::string, Server> servers_;
};

}  // namespace rankcast
