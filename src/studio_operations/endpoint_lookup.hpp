// Resolves the addresses of the routers or origins that a command names.
#pragma once

#include "studio_operations/publisher_context.hpp"

namespace rankcast {

struct EndpointLookupOptions {
  /// An address that DNS does not resolve is skipped with a warning, as long as this many remain.
  size_t required_count = 1;
  Duration timeout = 60s;
  WarningHandler handle_warning;

  /// Runs while lookups are slow. It returns false to cancel them.
  std::function<bool(const ProgressSample&)> handle_progress;

  /// The results of an earlier call. Each replaces a lookup of its address that fails.
  std::vector<OriginEndpoint> previous_endpoints;

  /// For an operation that needs more than `required_count` addresses only in some cases.
  size_t preferred_count = 1;
};

/// It does not wait for a slow lookup while at least `required_count` and `preferred_count` other addresses
/// respond.
std::vector<OriginEndpoint> resolve_endpoints(const std::vector<std::string>& addresses,
                                              const EndpointLookupOptions& options);

}  // namespace rankcast
