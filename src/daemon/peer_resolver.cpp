#include "daemon/peer_resolver.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace rankcast {
namespace {

/// The current address has this long to respond, because a change ends the session.
constexpr Duration kPeerProbeDelay = 1s;

bool is_loopback(const IpAddress& address) {
  constexpr IpAddress kIpv6Loopback{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return address == kIpv6Loopback || (address.is_ipv4() && address.bytes[12] == 127);
}

}  // namespace

void PeerResolver::set_peers(std::vector<std::string> peers) {
  // Numeric addresses go first, so that they never wait for a DNS server.
  std::ranges::partition(peers, [](const std::string& text) {
    return parse_ip_address(text.substr(0, text.rfind(':'))).has_value();
  });
  const std::scoped_lock lock(mutex_);
  configured_texts_ = std::move(peers);
  has_new_configuration_ = true;
  condition_.notify_one();
}

void PeerResolver::run_refresh_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const std::vector<std::string> texts = wait_for_refresh(stop_token);
    for (const std::string& text : texts) peers_.try_emplace(text);
    // Each result is reported at once, because the next lookup can block for seconds. Removed peers go last,
    // so that a face persists if only the spelling of its address has changed.
    for (const std::string& text : texts) {
      if (stop_token.stop_requested()) return;
      refresh_peer(text, peers_[text]);
      report_addresses();
    }
    std::erase_if(peers_, [&](const auto& entry) { return std::ranges::count(texts, entry.first) == 0; });
    report_addresses();
    for (auto& [text, peer] : peers_) {
      if (stop_token.stop_requested()) return;
      select_responding_address(peer);
      report_addresses();
    }
  }
}

std::vector<std::string> PeerResolver::wait_for_refresh(const std::stop_token& stop_token) {
  const bool needs_retry = std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.is_failing || entry.second.candidates.size() > 1;
  });
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, stop_token, needs_retry ? options_.retry_interval : options_.refresh_interval,
                      [this] { return has_new_configuration_; });
  has_new_configuration_ = false;
  return configured_texts_;
}

void PeerResolver::refresh_peer(const std::string& text, Peer& peer) const {
  const Result<std::vector<SocketAddress>> result = options_.resolve_peer(text);
  std::vector<SocketAddress> addresses = result.value_or(std::vector<SocketAddress>());
  std::erase_if(addresses, [this](const SocketAddress& address) {
    return !is_family_reachable(options_.local_ip, address.ip);
  });
  if (addresses.empty() && !peer.is_failing) {
    spdlog::warn("peer {}: {}; retrying", text,
                 result ? "no address has the IP version of the listen address" : result.error().message);
  }
  peer.is_failing = addresses.empty();
  if (!addresses.empty()) peer.candidates = addresses;
  // A DNS server can rotate its answers, so the current address stays for as long as it is listed.
  if (addresses.empty() || std::ranges::count(addresses, peer.address) != 0) return;
  peer.address = addresses.front();
  // This is not an error, because the peer can be on another address of the same host.
  if (is_loopback(options_.local_ip) && !is_loopback(peer.address->ip)) {
    spdlog::warn(
        "peer {}: --listen has the loopback address {}, which cannot reach other hosts; "
        "listen on [::]:PORT or on the address of an interface",
        text, options_.local_ip.to_string());
  }
}

void PeerResolver::select_responding_address(Peer& peer) const {
  if (peer.candidates.size() < 2) return;
  std::ranges::rotate(peer.candidates, std::ranges::find(peer.candidates, peer.address));
  const ProbeOptions probe_options{.local_ip = options_.local_ip, .attempt_delay = kPeerProbeDelay};
  if (const auto address = options_.probe_addresses(peer.candidates, probe_options)) peer.address = address;
}

void PeerResolver::report_addresses() {
  std::set<SocketAddress> addresses;
  size_t unresolved_count = 0;
  for (const auto& [text, peer] : peers_) {
    if (peer.address) {
      addresses.insert(*peer.address);
    } else {
      ++unresolved_count;
    }
  }
  if (std::ranges::equal(addresses, reported_addresses_) && unresolved_count == reported_unresolved_count_)
    return;
  reported_addresses_.assign(addresses.begin(), addresses.end());
  reported_unresolved_count_ = unresolved_count;
  options_.handle_addresses(reported_addresses_, unresolved_count);
}

}  // namespace rankcast
