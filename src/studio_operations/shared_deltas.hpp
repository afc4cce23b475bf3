// Two names of one single file have the same rollback deltas, and those have the timestamp of only one name.
// A delta goes with a version that was never released only if no other version has needed it.
#pragma once

#include "studio_operations/content_upload.hpp"
#include "studio_operations/version_graph.hpp"

namespace rankcast {

/// Follows the upload of a delta or record of a single file under embargo. If it has replaced that of a
/// released name, it sets a timestamp with which no cancellation removes it. It marks that of a name under
/// embargo as shared.
void retain_replaced_delta(const PublisherContext& context, const UploadOutcome& upload);

/// Retains the deltas that the released, and now unpublished, `version` has shared with other names. It reads
/// the bases record of `version`.
void retain_released_deltas(const PublisherContext& context, const VersionGraph& graph,
                            const Manifest& version);

/// Returns the tombstone of a `version` that was never released. Its timestamp follows that of `version`, so
/// that a later command can still find the deltas.
Tombstone make_cancellation_tombstone(const ContentReference& reference, const Manifest& version,
                                      const PrivateKey& private_key);

/// Returns the timestamp of the version that the tombstone in `records` has cancelled. For any other
/// tombstone, no version has had that timestamp.
std::optional<uint64_t> find_cancelled_timestamp(const RecordSet& records);

/// Assigns each delta and record from the cancelled `version` to a published name with the same file and
/// base. It removes the others, unless they are retained.
void remove_cancelled_deltas(const PublisherContext& context, const VersionGraph& graph,
                             const Manifest& version);

}  // namespace rankcast
