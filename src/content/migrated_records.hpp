// The rules for the records that an origin has migrated from store format 1. No majority has ordered them,
// and an origin cannot sign a record that would, so several can be current until the next change of their
// name.
#pragma once

#include "content/name_record.hpp"

namespace rankcast {

/// A migrated record has the sequence number 0, and no signer.
inline bool is_migrated(const NameRecord& record) { return record.sequence_number == 0; }

/// Returns whether two records of one name are different migrated changes, which a log keeps side by side.
bool are_distinct_migrated_changes(const NameRecord& left, const NameRecord& right);

/// Returns whether `tombstone` is at least as late as `manifest`, and names it.
bool is_revoked_by(const Manifest& manifest, const Tombstone& tombstone);

/// Decides supersedes() for distinct migrated changes.
bool revokes_migrated_record(const NameRecord& newer, const NameRecord& older);

/// Returns the manifest that stays published after the withdrawal of `reference`, or nullptr if none does.
/// Fails if several would, because the next record can name only one.
Result<std::shared_ptr<const Manifest>> find_remaining_manifest(const RecordSet& records,
                                                                const ContentReference& reference);

}  // namespace rankcast
