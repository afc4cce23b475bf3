// The protocol's vocabulary, as the layers above the faces see it.
#pragma once

#include <optional>
#include <string_view>

#include "base/geometry.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace rankcast {

inline constexpr uint8_t kWireVersion = 2;

/// A datagram belongs to the worker with index (datagram[kSteeringByteOffset] mod worker count). The byte is
/// 0 on authenticated faces and uniformly random on client faces.
inline constexpr size_t kSteeringByteOffset = 1;

/// Every role but kClient proves itself with a certificate.
enum class Role : uint8_t { kClient, kRouter, kOrigin, kPublisher };

struct Interest {
  GenerationKey key;
  StripeCounts counts{};  ///< Slices to deliver, at most kGenerationSize each. The face replaces lost ones.
  Distance distance = kInfiniteDistance;
  bool verified_only = false;  ///< Only a verified source may answer.
  bool is_urgent = false;      ///< Served before the Interests that are not urgent.

  /// If set, a verified source answers with consecutive source segments from this index, and repairs losses
  /// with random combinations. Otherwise all slices are random combinations.
  std::optional<uint8_t> first_segment;

  bool is_relayed = false;    ///< The requester recodes the slices below full rank, for any other decoder.
  uint8_t detour_budget = 0;  ///< How many routers that are not closer than `distance` it may wait at.
  uint16_t weight = 1;        ///< The number of consoles that wait for the content behind the requester.

  /// The fetch behind it lasts a few round trips, so spare slices are worth more than the capacity they use.
  bool is_latency_bound = false;

  /// A console behind the requester makes no progress without the generation, so it goes first in every
  /// queue.
  bool is_expedited = false;

  /// Memory, and not the link, bounds the requester's rate, so each round of repairs lowers it.
  bool is_memory_bound = false;

  bool operator==(const Interest&) const = default;
};

enum class NackReason : uint8_t {
  kNoRoute,      ///< The node knows no path to a holder of the content.
  kNotCloser,    ///< The node is not closer to a holder than the Interest's distance.
  kOverloaded,   ///< A table, queue or memory limit is reached.
  kUnavailable,  ///< The node cannot supply this generation, but may supply others.
  kInvalid,      ///< The content has no such generation, or the sender may not request it.
  kCancelled,    ///< Confirms a Cancel.
};

struct Nack {
  NackReason reason = NackReason::kNoRoute;
  Duration retry_delay = 200ms;
  bool operator==(const Nack&) const = default;
};

/// Selects the module that a reliable message is for. Each module defines the format of its messages.
enum class MessageChannel : uint8_t {
  kRouting,           ///< Distance vector and catalog. Authenticated faces only.
  kDirectory,         ///< Name resolution and listing.
  kPublish,           ///< Publishing and store administration. Authenticated faces only.
  kIntegrity,         ///< Reports of generations that failed verification.
  kPrefetch,          ///< Cache warming. Authenticated faces only.
  kDiscovery = 5,     ///< Announcements between nodes, and referrals to clients.
  kReadPosition = 7,  ///< Where a client should start a long range.
  kRollout = 8,       ///< Fetch reports of clients, and surveys between nodes.
  kService = 10,      ///< The demand of a client, and its turn at a full port.
  kEntitlement = 11,  ///< The exchange in which a client proves its token.
};

inline bool is_open_to_clients(MessageChannel channel) {
  return channel == MessageChannel::kDirectory || channel == MessageChannel::kIntegrity ||
         channel == MessageChannel::kDiscovery || channel == MessageChannel::kReadPosition ||
         channel == MessageChannel::kRollout || channel == MessageChannel::kService ||
         channel == MessageChannel::kEntitlement;
}

/// No release opens these channels to clients, so their use ends a client's session.
inline bool is_reserved_for_nodes(MessageChannel channel) {
  return channel == MessageChannel::kRouting || channel == MessageChannel::kPublish ||
         channel == MessageChannel::kPrefetch;
}

/// Returns whether `datagram` is a Data packet. With PayloadMode::kOmitted it lacks its kSliceBytes of
/// payload.
inline bool is_data_packet(ByteSpan datagram) { return !datagram.empty() && (datagram[0] & 0x80) != 0; }

std::string_view to_string(Role role);
std::string_view to_string(NackReason reason);

}  // namespace rankcast
