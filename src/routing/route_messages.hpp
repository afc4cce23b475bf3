// The messages that build routes and peer groups. docs/routing.md gives their encoding.
#pragma once

#include <functional>
#include <variant>

#include "base/identifiers.hpp"
#include "content/vote.hpp"
#include "identity/revocation.hpp"
#include "routing/origin_statements.hpp"

namespace rankcast {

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

inline constexpr size_t kMaxPeerGroupSize = 32;

/// Also ends the counting to infinity after a member has failed.
inline constexpr uint8_t kMaxPeerHops = 8;

struct PeerGroupMember {
  NodeId node_id{};
  uint8_t hop_count = 0;  ///< From the sender, and below kMaxPeerHops.
  bool operator==(const PeerGroupMember&) const = default;
};

/// All members of the peer group that the receiver can reach through the sender.
struct PeerAnnouncement {
  std::vector<PeerGroupMember> members;
  bool operator==(const PeerAnnouncement&) const = default;
};

/// The sender's root has changed, so it asks again for the statements that it could not verify.
struct RootChange {
  bool operator==(const RootChange&) const = default;
};

/// The sender has got another certificate since its handshake. The signature covers the IDs of both nodes.
struct IdentityChange {
  CertifiedSignature signer;
  bool operator==(const IdentityChange&) const = default;
};

using RouteMessage = std::variant<RouteUpdate, PeerAnnouncement, OriginCredential, SequenceProof, RootChange,
                                  NodeRevocation, IdentityChange>;
using RouteMessageSender = std::function<void(FaceId, const RouteMessage&)>;

void write_route_update(ByteWriter& writer, const RouteUpdate& update);
RouteUpdate read_route_update(ByteReader& reader);
void write_peer_announcement(ByteWriter& writer, const PeerAnnouncement& announcement);
PeerAnnouncement read_peer_announcement(ByteReader& reader);

}  // namespace rankcast
