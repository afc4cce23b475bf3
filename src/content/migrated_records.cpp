#include "content/migrated_records.hpp"

namespace rankcast {

bool are_distinct_migrated_changes(const NameRecord& left, const NameRecord& right) {
  return is_migrated(left) && is_migrated(right) &&
         (left.change.index() != right.change.index() || left.get_reference() != right.get_reference());
}

bool is_revoked_by(const Manifest& manifest, const Tombstone& tombstone) {
  return matches_reference(manifest, tombstone.reference) && manifest.timestamp <= tombstone.timestamp;
}

bool revokes_migrated_record(const NameRecord& newer, const NameRecord& older) {
  const auto* tombstone = std::get_if<Tombstone>(&newer.change);
  return tombstone != nullptr && older.get_manifest() != nullptr &&
         is_revoked_by(*older.get_manifest(), *tombstone);
}

Result<std::shared_ptr<const Manifest>> find_remaining_manifest(const RecordSet& records,
                                                                const ContentReference& reference) {
  auto manifests = records.list_manifests();
  std::erase_if(manifests, [&](const auto& manifest) { return matches_reference(*manifest, reference); });
  if (manifests.size() <= 1) return manifests.empty() ? nullptr : manifests.front();
  return make_error(ErrorCode::kConflict,
                    "{} has {} other contents; publish the one to keep, or unpublish the name",
                    reference.name, manifests.size());
}

}  // namespace rankcast
