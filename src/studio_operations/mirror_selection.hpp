// Decides what a mirror may hold. The origins list more to a publisher than the public may know.
#pragma once

#include "mirror/mirror_format.hpp"
#include "names/publication.hpp"
#include "studio_operations/mirror_sync.hpp"

namespace rankcast {

struct MirroredName {
  MirrorRecordFile file;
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

/// `publications` is a publisher's listing of all names.
std::vector<MirroredVersion> select_mirrored_versions(std::span<const PublicationInfo> publications,
                                                      const MirrorSyncOptions& options);

}  // namespace rankcast
