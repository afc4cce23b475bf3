// Assigns generations to nodes without any message.
#pragma once

#include "base/identifiers.hpp"
#include "base/random.hpp"

namespace rankcast {

/// The node with the highest score gets the generation, so a node that fails or joins moves only its own
/// share.
inline uint64_t compute_rendezvous_score(const GenerationKey& key, NodeId node_id) {
  return Random(std::hash<GenerationKey>{}(key) ^ static_cast<uint64_t>(node_id))();
}

}  // namespace rankcast
