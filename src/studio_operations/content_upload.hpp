// Runs one PublisherNode until it ends, with progress reports and cancellation.
#pragma once

#include "origin_client/publisher_node.hpp"
#include "studio_operations/publisher_context.hpp"

namespace rankcast {

/// Runs between the upload and the vote, on its own thread. It throws to prevent the vote.
using VotePreparation =
    std::function<std::optional<AliasOutcome>(const PublisherContext&, const ContentReference& version)>;

struct UploadOutcome {
  Manifest manifest;
  std::vector<OriginStatus> origins;
  std::shared_ptr<const Manifest> replaced_manifest;  ///< See PublisherNode::get_replaced_manifest().
};

/// `prepare_vote` is required if `options.defers_vote`. It has ended when this function returns or throws.
UploadOutcome upload_content(const PublisherContext& context, const PublisherOptions& options,
                             VotePreparation prepare_vote);

}  // namespace rankcast
