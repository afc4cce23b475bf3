// Publishes a file or directory: it packs, uploads, publishes the aliases and runs the vote.
#pragma once

#include "studio_operations/tree_packing.hpp"

namespace rankcast {

struct PublishRequest {
  std::string source_path;
  std::string name;
  TreeArguments tree;
};

struct PublishOutcome {
  Manifest manifest;
  std::optional<PackedSource> tree;
  std::vector<OriginStatus> origins;
  std::optional<uint64_t> update_bytes;  ///< The index and all deltas, if the request has a base.
};

PublishOutcome publish_version(const PublisherContext& context, const PublishRequest& request);

/// Packs the version, but uploads nothing. The result has a preview.
PackedSource preview_version(const PublisherContext& context, const PublishRequest& request);

/// Publishes the deltas from the public `base` to the published `version`, and back.
void connect_versions(const PublisherContext& context, const Manifest& base, const Manifest& version);

/// Publishes the bases record of `version`, with those of the public trees `bases` that are directories.
void record_bases(const PublisherContext& context, const Manifest& version, std::span<const Manifest> bases);

}  // namespace rankcast
