// Decides what a mirror may hold. The origins list more to a publisher than the public may know.
#pragma once

#include <set>

#include "mirror/mirror_format.hpp"
#include "names/publication.hpp"
#include "studio_operations/mirror_sync.hpp"

namespace rankcast {

struct MirroredName {
  std::vector<MirrorRecordFile> files;  ///< A restricted name has one for each kind of token.
  NameRecord record;
  size_t content_index = 0;  ///< In MirroredVersion::contents.
};

/// A published name with its aliases, rollback deltas, waypoint records and channels.
struct MirroredVersion {
  ContentReference reference;
  const PrivateKey* issuer_key = nullptr;  ///< Set for a restricted version. So is the next.
  std::optional<Digest> content_secret;
  std::vector<Manifest> contents;
  std::vector<MirroredName> names;  ///< The channels are last. It is empty under embargo.
};

struct MirrorSelection {
  std::vector<MirroredVersion> versions;

  /// The pages of a listing show different moments. It can thus lack the target of a channel, or the version
  /// under embargo from which a new delta leads. These are the paths and sequence numbers of such records.
  std::set<std::pair<std::string, uint64_t>> unmatched_records;
  std::set<std::string> refused_names;  ///< The versions that only MirrorSyncOptions::trust_store trusts.
};

/// Returns whether the origins resolve the version or channel for a console. `issuer_key` is set for a
/// restricted name.
using ServedNamePredicate = std::function<bool(const std::string& name, const PrivateKey* issuer_key)>;

/// `publications` is a publisher's listing of all names, without unfinished votes.
MirrorSelection select_mirrored_versions(std::span<const PublicationInfo> publications,
                                         const MirrorSyncOptions& options,
                                         const ServedNamePredicate& is_served);

}  // namespace rankcast
