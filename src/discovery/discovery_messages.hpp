// The messages of MessageChannel::kDiscovery, and the packet that checks a public address. See
// docs/discovery.md.
#pragma once

#include <variant>

#include "discovery/announcement.hpp"
#include "discovery/port_load.hpp"

namespace rankcast {

inline constexpr Duration kAnnouncementLifetime = 3600s;

/// The router drains, or one of its neighbors has lost it. A router that still serves announces itself again.
struct Withdrawal {
  AnnouncerId announcer_id{};
  uint64_t sequence_number = 0;

  bool operator==(const Withdrawal&) const = default;
};

/// A router sends it to its neighbors while it is busy, and they pass it on once.
struct BusyReport {
  AnnouncerId announcer_id{};

  bool operator==(const BusyReport&) const = default;
};

struct LoadReport {
  AnnouncerId announcer_id{};
  uint64_t sequence_number = 0;
  PortLoad load;  ///< Encoding rounds its time up to milliseconds.

  bool operator==(const LoadReport&) const = default;
};

/// With the interval between two updates, this bounds the traffic of a link to about 20 kB/s.
inline constexpr size_t kMaxLoadReportsPerUpdate = 100;

/// Routers and origins pass each new report on to all their neighbors.
struct LoadUpdate {
  std::vector<LoadReport> reports;

  bool operator==(const LoadUpdate&) const = default;
};

/// Returns the nonce of an AddressChallenge to its sender.
struct AddressProof {
  uint64_t nonce = 0;

  bool operator==(const AddressProof&) const = default;
};

/// From a publisher. The router answers with a RouterDrainStatus.
struct RouterDrainRequest {
  bool is_draining = true;

  bool operator==(const RouterDrainRequest&) const = default;
};

struct RouterDrainStatus {
  uint64_t client_count = 0;

  bool operator==(const RouterDrainStatus&) const = default;
};

/// The index of an alternative is its type on the wire.
using DiscoveryMessage =
    std::variant<Referral, AddressClaim, AddressProof, Announcement, Withdrawal, BusyReport,
                 RouterDrainRequest, RouterDrainStatus, LoadUpdate, LoadNotice>;

Bytes encode_discovery_message(const DiscoveryMessage& message);

/// Returns nullopt for another channel, an unknown type or a malformed message.
std::optional<DiscoveryMessage> parse_discovery_message(MessageChannel channel, ByteSpan bytes);

/// Also returns nullopt for any other type.
template <class Message>
std::optional<Message> parse_discovery_message_as(MessageChannel channel, ByteSpan bytes) {
  std::optional<DiscoveryMessage> message = parse_discovery_message(channel, bytes);
  if (!message || !std::holds_alternative<Message>(*message)) return std::nullopt;
  return std::get<Message>(std::move(*message));
}

/// A datagram outside any session, to the address that a neighbor claims.
struct AddressChallenge {
  NodeId sender_id{};
  uint64_t nonce = 0;
};

Bytes encode_address_challenge(const AddressChallenge& challenge);
std::optional<AddressChallenge> parse_address_challenge(ByteSpan datagram);

}  // namespace rankcast
