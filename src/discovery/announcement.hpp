// A router's signed statement of where clients reach it, and a neighbor's signed confirmation of that
// address.
#pragma once

#include "base/serialization.hpp"
#include "discovery/ip_prefix.hpp"
#include "identity/certified_signature.hpp"

namespace rankcast {

inline constexpr size_t kMaxClientPrefixes = 1024;

/// A second address takes this many entries of a claim's list of prefixes.
inline constexpr size_t kSecondAddressPrefixCount = 2;

/// Identifies one run of one router. It is a hash, so that a node cannot take that of another.
enum class AnnouncerId : uint64_t {};

struct AddressClaim {
  NodeId node_id{};
  uint64_t sequence_number = 0;
  SocketAddress address;
  std::vector<IpPrefix> client_prefixes;
  CertifiedSignature signer;
  std::optional<SocketAddress> second_address;  ///< Of the other IP version. Only the router has checked it.

  /// Returns the address of the IP version of `client_ip`, or else `address`.
  [[nodiscard]] const SocketAddress& select_address(const IpAddress& client_ip) const {
    return second_address && second_address->ip.is_ipv4() == client_ip.is_ipv4() ? *second_address : address;
  }
  [[nodiscard]] AnnouncerId get_announcer_id() const;
  bool operator==(const AddressClaim&) const = default;
};

struct Announcement {
  AddressClaim claim;
  CertifiedSignature validator;  ///< Another node, which has reached the router at the address.
  Duration lifetime{};           ///< Not signed. Each node passes on what remains.

  /// Not signed. The certificate does not identify a run, and self-enrolled nodes share one.
  std::optional<NodeId> validator_id;

  bool operator==(const Announcement&) const = default;
};

/// Sets `claim.signer`.
void sign_claim(AddressClaim& claim, const Identity& identity);
CertifiedSignature countersign_claim(const AddressClaim& claim, const Identity& identity);

/// Returns the names of its signers, if they are a router and another router or origin that `root` has
/// enrolled.
std::vector<std::string> verify_announcement(const Announcement& announcement, const RootOfTrust& root);

void write_socket_address(ByteWriter& writer, const SocketAddress& address);
SocketAddress read_socket_address(ByteReader& reader);
void write_claim(ByteWriter& writer, const AddressClaim& claim);
AddressClaim read_claim(ByteReader& reader);

}  // namespace rankcast
