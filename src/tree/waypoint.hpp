// A *waypoint record* is a content of one frame that leads a console to rollback deltas which it cannot name
// itself. Like a rollback delta, it is named under the version to install. See docs/tree-format.md.
#pragma once

#include "tree/preload_plan.hpp"

namespace rankcast {

inline constexpr std::string_view kRouteComponentPrefix = "route-";

/// A version that a console passes without installing it.
struct Waypoint {
  Pack pack;              ///< Its content has a name.
  ByteRange index_frame;  ///< Empty for a plain file.
  VersionIdentity identity;
};

/// Where a waypoint record is published, and the key of its frame.
struct RecordLocation {
  std::string name;
  std::optional<ReleaseKey> key;
};

/// The record has the base of `source` through which a rollback to `target` leads.
RecordLocation locate_route_record(const Pack& target, const VersionIdentity& source);

/// The record has the public bases of `target`, through which its siblings reach it.
RecordLocation locate_bases_record(const Pack& target);
bool is_bases_record(std::string_view internal_name);

/// The record has the successor of `target` whose installation has `fingerprint`.
RecordLocation locate_fingerprint_record(const Pack& target, const VersionIdentity& fingerprint);

/// The record has the statement of `version`, and no waypoints. Only a repair by its publisher reads it.
RecordLocation locate_statement_record(const Pack& version);

/// The record is empty. Consoles of release 968c958 look for a rollback delta to the plain file `target` only
/// if it exists.
RecordLocation locate_successor_marker(const Pack& target);
bool is_successor_marker(std::string_view internal_name);

/// Identifies an installation that has no index. `get_hashes` returns its piece hashes at the path of an
/// entry of `target_files`.
VersionIdentity compute_fingerprint(
    const FileTable& target_files,
    const std::function<std::span<const ShortHash>(const TreeEntry&)>& get_hashes);

Bytes encode_waypoints(const std::vector<Waypoint>& waypoints);

/// The packs of the result are optional.
Result<std::vector<Waypoint>> parse_waypoints(ByteSpan bytes);

}  // namespace rankcast
