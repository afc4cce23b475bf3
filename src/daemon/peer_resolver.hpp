// Keeps the addresses of the configured peers current. It has its own thread, because DNS lookups block.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.hpp"
#include "config/address_probe.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {

/// Returns whether a socket that is bound to `local_ip` can send to the IP version of `remote_ip`.
inline bool is_family_reachable(const IpAddress& local_ip, const IpAddress& remote_ip) {
  return local_ip == IpAddress{} || local_ip.is_ipv4() == remote_ip.is_ipv4();
}

struct PeerResolverOptions {
  IpAddress local_ip;

  /// Runs on the resolver's thread whenever the set of addresses, or the number of peers without one,
  /// changes.
  std::function<void(const std::vector<SocketAddress>&, size_t unresolved_count)> handle_addresses;

  std::function<Result<std::vector<SocketAddress>>(std::string_view)> resolve_peer = resolve_addresses;
  std::function<std::optional<SocketAddress>(const std::vector<SocketAddress>&, const ProbeOptions&)>
      probe_addresses = find_responding_address;
  Duration refresh_interval = 30s;

  /// Replaces `refresh_interval` while a lookup fails or has several addresses.
  Duration retry_interval = 2s;
};

/// A peer whose lookup fails keeps its last address, so a DNS outage closes no face. A peer with
/// several addresses keeps one for as long as it responds.
class PeerResolver {
 public:
  explicit PeerResolver(PeerResolverOptions options) : options_(std::move(options)) {}

  /// Replaces the HOST:PORT texts, and resolves them at once.
  void set_peers(std::vector<std::string> peers);

 private:
  struct Peer {
    std::optional<SocketAddress> address;
    std::vector<SocketAddress> candidates;  ///< From the last successful lookup.
    bool is_failing = false;
  };

  void run_refresh_loop(const std::stop_token& stop_token);
  std::vector<std::string> wait_for_refresh(const std::stop_token& stop_token);
  void refresh_peer(const std::string& text, Peer& peer) const;
  void select_responding_address(Peer& peer) const;
  void report_addresses();

  PeerResolverOptions options_;

  // Only the resolver's thread uses these.
  std::map<std::string, Peer> peers_;
  std::vector<SocketAddress> reported_addresses_;
  size_t reported_unresolved_count_ = 0;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<std::string> configured_texts_;
  bool has_new_configuration_ = false;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_refresh_loop(stop_token); }};
};

}  // namespace rankcast
