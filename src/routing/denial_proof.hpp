// The origins' signed answers that a name is not published. With them, a client that has the network's public
// key need not trust its router's "not found". See journal/signed-denials.md.
#pragma once

#include "routing/routing_messages.hpp"

namespace rankcast {

struct DenialProof {
  std::vector<OriginCredential> credentials;
  std::vector<CatalogAnswer> answers;  ///< For the name and, if that is a channel, for its target.
};

/// Set in the query IDs that clients choose, so that they cannot obtain a server's own answers in advance.
inline constexpr uint64_t kProofQueryFlag = uint64_t{1} << 63;

/// Returns whether enough of `answers` agree that `reference` resolves to no manifest. It checks no
/// signature.
bool is_absence_confirmed(const ContentReference& reference, std::span<const CatalogAnswer> answers);

/// The same for those answers of `proof` that an origin of `root` has signed for a request with `nonce`.
bool verify_denial_proof(const DenialProof& proof, const ContentReference& reference, uint64_t nonce,
                         const RootOfTrust& root);

Bytes encode_denial_proof(const DenialProof& proof);

/// Skips messages of other types and versions.
std::optional<DenialProof> parse_denial_proof(ByteSpan bytes);

}  // namespace rankcast
