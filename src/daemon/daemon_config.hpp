// The validated configuration of a router or an origin.
#pragma once

#include <spdlog/common.h>

#include "daemon/settings.hpp"
#include "forwarder/router_options.hpp"
#include "io/udp_socket.hpp"
#include "origin/origin_options.hpp"
#include "runtime/tls_context.hpp"

namespace rankcast {

struct DaemonConfig {
  Settings settings;  ///< What the other members were parsed from.

  // SIGHUP reloads these.
  std::vector<std::string> peers;  ///< Valid HOST:PORT texts. DNS names are not resolved yet.
  TrustStore trust_store;
  IdentityPointer identity;
  spdlog::level::level_enum log_level = spdlog::level::info;
  TlsContext tls_context;  ///< Null without --tls-certificate.

  UdpSocketOptions socket;
  size_t max_tcp_connections = 20'000;
  std::optional<SocketAddress> admin_address;

  /// Spares the cache its page faults, which stalled some virtual machines for 10 to 40 ms during a release.
  /// It is off because it delays the start by up to 3.3 s per GB. Set it on such machines; see
  /// journal/cluster-runs.md.
  uint64_t reserved_cache_bytes = 0;

  // Only the fields that the settings of one role determine are set.
  RouterOptions router;
  OriginOptions origin;
};

/// Reads the configuration file and the key files. Errors name the option, or the file, line and key.
/// A failed DNS lookup is kUnavailable, and all others are kInvalidArgument.
/// An address whose setting equals that of `running` is not looked up again.
Result<DaemonConfig> load_daemon_config(Role role, const DaemonArguments& arguments,
                                        const DaemonConfig* running = nullptr);

/// Returns the keys whose values differ and take effect only after a restart.
std::vector<std::string> list_keys_needing_restart(const DaemonConfig& running, const DaemonConfig& reloaded);

/// Returns whether the router has one worker more than its `threads`, which takes almost no clients.
bool has_dedicated_forwarder(const DaemonConfig& config);
size_t count_router_workers(const DaemonConfig& config);

}  // namespace rankcast
