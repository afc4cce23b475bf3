// What the consumer of a router must know about the Interests on whose behalf it fetches.
#pragma once

#include <span>

#include "content/manifest.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

/// An Interest may wait only for Interests with a lower level, so no set of Interests can wait in a cycle.
struct WaitLevel {
  Distance distance = kInfiniteDistance;
  uint8_t detour_budget = UINT8_MAX;
  auto operator<=>(const WaitLevel&) const = default;
};

inline WaitLevel get_wait_level(const Interest& interest) {
  return {interest.distance, interest.detour_budget};
}

/// The path to a router that caches a generation for a peer group.
struct HolderPath {
  FaceId face_id{};
  uint8_t hop_count = 0;
  bool starts_at_owner = false;  ///< This router owns the generation, and the path leads to its successor.
};

class ForwardingContext {
 public:
  virtual ~ForwardingContext() = default;

  /// Returns the faces to routers that may be asked although they are not next hops.
  [[nodiscard]] virtual std::span<const FaceId> get_detour_faces() const = 0;

  /// Returns the path to the generation's owner. At the owner and beyond it, returns the path to the
  /// successor, and nullopt at the end of that path.
  [[nodiscard]] virtual std::optional<HolderPath> find_holder(const GenerationKey& key) const = 0;

  /// Returns whether the face leads to a member of this router's peer group.
  [[nodiscard]] virtual bool is_peer(FaceId face_id) const = 0;

  /// Returns the level below which an Interest on the face must be, or nullopt if that neighbor itself waits
  /// for the generation.
  [[nodiscard]] virtual std::optional<WaitLevel> find_level_limit(const GenerationKey& key,
                                                                  FaceId face_id) const = 0;

  /// Returns whether a router waits for a part of the generation's rank, which it will recode.
  [[nodiscard]] virtual bool has_relayed_demand(const GenerationKey& key) const = 0;

  /// Returns the most data generations that the router's memory lets it fetch at once.
  [[nodiscard]] virtual size_t get_max_fetch_count() const = 0;

  /// Returns whether misses wait because the router's memory lets it fetch no more.
  [[nodiscard]] virtual bool has_queued_misses() const = 0;

  /// Returns the number of consoles that wait for the content.
  [[nodiscard]] virtual uint16_t get_weight(const ContentId& content_id) const = 0;

  /// Returns the part of get_weight() that is connected to this router, and at least 1.
  [[nodiscard]] virtual uint16_t get_client_weight(const ContentId& content_id) const = 0;

  /// Returns whether spare capacity should fetch more rank than the Interests require.
  [[nodiscard]] virtual bool should_fill_generations(const Manifest& manifest) const = 0;
};

}  // namespace rankcast
