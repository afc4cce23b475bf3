// The messages of MessageChannel::kPrefetch: one request, then progress reports until a final state.
#pragma once

#include "base/bytes.hpp"
#include "content/name.hpp"

namespace rankcast {

enum class PrefetchState : uint8_t {
  kResolving,  ///< The router's catalog does not have the name yet.
  kFetching,
  kComplete,
  kInvalidName,
  kTooLarge,    ///< The content exceeds `capacity_bytes`.
  kOverloaded,  ///< The router runs its maximum number of prefetches.
  kRevoked,     ///< The content was withdrawn, or its key left the router's trust store.
};

struct PrefetchProgress {
  PrefetchState state = PrefetchState::kResolving;
  uint64_t cached_bytes = 0;
  uint64_t size_bytes = 0;
  uint64_t capacity_bytes = 0;  ///< Of the router's largest cache tier.
  bool operator==(const PrefetchProgress&) const = default;
};

enum class PrefetchScope : uint8_t {
  kInstallation,  ///< All that any fetch of the name reads.
  kUpdate,        ///< What a console with an intact earlier or later version reads.
};

struct PrefetchTarget {
  ContentReference reference;
  PrefetchScope scope = PrefetchScope::kInstallation;
};

/// The text is the name of a request or a survey. A router before 0.5.0 refuses that of an update as invalid.
std::string format_prefetch_target(const PrefetchTarget& target);
Result<PrefetchTarget> parse_prefetch_target(std::string_view text);

Bytes encode_prefetch_request(std::string_view name);
std::optional<std::string> parse_prefetch_request(ByteSpan message);

Bytes encode_prefetch_progress(const PrefetchProgress& progress);
std::optional<PrefetchProgress> parse_prefetch_progress(ByteSpan message);

/// Returns nullopt unless the state is final. `name` and `router` are for the error message.
std::optional<Result<>> find_prefetch_outcome(const PrefetchProgress& progress, std::string_view name,
                                              std::string_view router);

/// Returns why a prefetch in a state that is not final would make no progress.
std::string_view describe_prefetch_stall(PrefetchState state);

}  // namespace rankcast
