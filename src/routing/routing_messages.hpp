// The messages of MessageChannel::kRouting. docs/routing.md gives their encoding.
#pragma once

#include <variant>

#include "content/tombstone.hpp"
#include "routing/publication.hpp"

namespace rankcast {

/// Bounds the routing table. Each run of an origin is a separate destination, identified by its NodeId.
inline constexpr size_t kMaxOriginCount = 256;
inline constexpr size_t kMaxQueryHops = 255;

/// Keeps a message below kMaxMessageBytes, and its signature checks to a few milliseconds.
inline constexpr size_t kMaxEntriesPerMessage = 32;

struct RouteAdvertisement {
  NodeId origin_id{};
  uint64_t sequence_number = 0;
  Distance distance = kInfiniteDistance;
  bool operator==(const RouteAdvertisement&) const = default;
};

struct SequenceRequest {
  NodeId origin_id{};
  uint64_t sequence_number = 0;
  bool operator==(const SequenceRequest&) const = default;
};

struct RouteUpdate {
  std::vector<RouteAdvertisement> advertisements;
  std::vector<SequenceRequest> requests;
  bool operator==(const RouteUpdate&) const = default;
};

using CatalogRecord = std::variant<Publication, Tombstone>;

enum class HoldingState : uint8_t {
  kHeld,
  kDamaged,  ///< The name exists, but routes must lead to another holder.
  kRemoved,
};

/// One change in the log of an origin. A tombstone is always kHeld.
struct CatalogEntry {
  uint64_t version = 0;
  HoldingState state = HoldingState::kHeld;
  CatalogRecord record;
  bool operator==(const CatalogEntry&) const = default;
};

/// Asks for one CatalogDelta, which the neighbor sends as soon as it has something to report.
struct CatalogSubscription {
  NodeId origin_id{};
  uint64_t after_version = 0;
  bool is_synchronized = false;
  bool operator==(const CatalogSubscription&) const = default;
};

/// The current entries of one origin with versions in (after_version, through_version].
struct CatalogDelta {
  NodeId origin_id{};
  OriginDescription description;
  uint64_t after_version = 0;
  uint64_t through_version = 0;
  bool is_synchronized = false;  ///< The sender knows of no later entry.
  std::vector<CatalogEntry> entries;
  bool operator==(const CatalogDelta&) const = default;
};

/// A name or a content ID.
using CatalogKey = std::variant<std::string, ContentId>;

/// Travels along the route to one origin. Each node on the path appends the face on which it arrived.
struct CatalogQuery {
  NodeId origin_id{};
  uint64_t query_id = 0;
  std::vector<FaceId> return_path;
  CatalogKey key;
  bool operator==(const CatalogQuery&) const = default;
};

struct CatalogAnswer {
  CatalogQuery query;  ///< Each node on the path removes the last face of the return path.
  OriginDescription description;
  std::vector<CatalogEntry> entries;
  bool operator==(const CatalogAnswer&) const = default;
};

/// A Tombstone by itself goes to a neighboring origin that announces a revoked publication.
/// The index of an alternative is its type on the wire.
using RoutingMessage =
    std::variant<RouteUpdate, CatalogSubscription, CatalogDelta, CatalogQuery, CatalogAnswer, Tombstone>;
using RoutingMessageSender = std::function<void(FaceId, const RoutingMessage&)>;

Bytes encode_routing_message(const RoutingMessage& message);
std::optional<RoutingMessage> parse_routing_message(ByteSpan bytes);

}  // namespace rankcast
