// The format of the state file of an interrupted fetch. docs/fetching.md describes it.
#pragma once

#include "base/identifiers.hpp"
#include "base/result.hpp"

namespace rankcast {

struct StagingState {
  std::string name;  ///< As the user has requested it.
  ContentId content_id;
  bool operator==(const StagingState&) const = default;
};

inline constexpr size_t kMaxStagingStateBytes = 4096;

Bytes encode_staging_state(const StagingState& state);

/// Returns nullopt for an empty or damaged file, and an error for an intact file of an unknown version.
Result<std::optional<StagingState>> parse_staging_state(ByteSpan bytes);

}  // namespace rankcast
