// The origins' signed answers that a name is not published, or that a page of a listing omits none. With
// them, a client that has the network's public key need not trust its router. See journal/signed-denials.md
// and journal/signed-listings.md.
#pragma once

#include <set>

#include "names/catalog_messages.hpp"
#include "names/directory_messages.hpp"

namespace rankcast {

struct DenialProof {
  std::vector<OriginCredential> credentials;
  std::vector<CatalogAnswer> answers;  ///< For each key of list_proof_keys().
};

/// Set in the query IDs that clients choose, so that they cannot obtain a server's own answers in advance.
inline constexpr uint64_t kProofQueryFlag = uint64_t{1} << 63;

/// Returns whether `reply` says that names are not published: by its status, or as a page of a listing.
bool denies_names(const DirectoryRequest& request, const DirectoryReply& reply);

/// Returns what the origins must answer: the range of a page, or the name and the target of a channel.
std::set<CatalogKey> list_proof_keys(const DirectoryRequest& request, const DirectoryReply& reply);

/// Returns whether enough of `answers` agree with the denial of `reply`. It checks no signature.
bool is_denial_confirmed(const DirectoryRequest& request, const DirectoryReply& reply,
                         std::span<const CatalogAnswer> answers);

/// The same for those answers of the reply's proof that an origin of `root` has signed for the request's
/// nonce.
bool verify_denial_proof(const DirectoryRequest& request, const DirectoryReply& reply,
                         const RootOfTrust& root);

Bytes encode_denial_proof(const DenialProof& proof);

/// Skips messages of other types and versions.
std::optional<DenialProof> parse_denial_proof(ByteSpan bytes);

}  // namespace rankcast
