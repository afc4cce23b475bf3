// The waypoint records that a publish adds beside its rollback deltas. See tree/waypoint.hpp.
#pragma once

#include "packer/base_version.hpp"
#include "studio_operations/publisher_context.hpp"
#include "tree/waypoint.hpp"

namespace rankcast {

/// What the records need of a packed version.
struct VersionLineage {
  struct PublicBase {
    Waypoint waypoint;
    std::optional<VersionIdentity> fingerprint;  ///< Of the version, if the base is a directory.
  };

  VersionIdentity identity;
  std::optional<ReleaseKey> key;
  std::vector<PublicBase> bases;  ///< Those with a delta.

  /// Set for a version with --adopt, whose statement cannot be derived once an adopted name is unpublished.
  std::optional<ComponentStatement> recorded_statement;
};

Waypoint make_waypoint(const BaseVersion& base);

Bytes encode_waypoint_record(const RecordLocation& location, const std::vector<Waypoint>& waypoints);

VersionLineage describe_lineage(const TreeIndex& index, const std::optional<ReleaseKey>& key,
                                std::span<const BaseVersion> bases);

/// Returns the contents of the records by their names. It lists the published names.
std::map<std::string, Bytes> make_waypoint_records(const PublisherContext& context, const Manifest& version,
                                                   const VersionLineage& lineage);

}  // namespace rankcast
