// The facts that decide whether one version replaces another in a directory. See docs/components.md.
#pragma once

#include <set>

#include "tree/component_statement.hpp"

namespace rankcast {

/// Stands for the name of a version that state format 1 has recorded without one.
inline constexpr const char* kUnknownVersionName = "";

/// Stands for the channels that have led a release to a version without recording them.
inline constexpr const char* kUnknownChannel = "";

struct Provenance {
  std::string version_name;
  std::string requested_name;  ///< It differs from `version_name` if it is a channel.
  std::optional<ComponentStatement> statement;
  ShortHash table_hash{};  ///< See hash_file_table().

  /// The names and channels by which this version, and each one that it has replaced, was fetched.
  std::set<std::string> names;

  /// The table hashes of versions to which the requested channel has pointed earlier.
  std::vector<ShortHash> earlier_target_tables;

  /// The directories of the version that were mount points at its installation.
  std::vector<std::string> mount_points;

  /// VersionIdentity::digest. Only the records of releases from 0.6.0 have it.
  std::optional<Digest> index_digest;

  /// The version was recognized by its hashes among other files, so a component without a record can list its
  /// paths too.
  bool may_share_files = false;

  /// Releases before 0.5.0 have stored only `names`, which can include those of other components.
  /// EarlierRecordSearch can have added `version_name` and `statement`.
  bool is_from_earlier_release = false;

  /// The channels that have led to this version. Unlike `names`, they are not inherited.
  std::set<std::string> channels;

  /// Returns a name for messages, or an empty string if none is known.
  [[nodiscard]] std::string get_display_name() const;

  /// Returns whether both have a statement, and this one supplies a file that `other` lists too.
  [[nodiscard]] bool overrides_version(const Provenance& other) const {
    return statement && other.statement && statement->overrides_component(*other.statement);
  }
};

/// `requested_name` can be empty.
Provenance make_provenance(const std::string& version_name, const std::string& requested_name,
                           const std::optional<ComponentStatement>& statement, const FileTable& files);

/// Returns whether the installation of `version` replaces `installed`. Nothing else permits a deletion.
bool replaces_version(const Provenance& version, const Provenance& installed);

/// Returns whether the statement of `installed` has `version` as an earlier one. `version_hash` is its
/// VersionIdentity::hash.
bool precedes_version(const Provenance& version, const ShortHash& version_hash, const Provenance& installed);

/// For a `pending` version that is staged or partly downloaded. Returns whether `version` takes its position.
/// That deletes no installed file.
bool supersedes_pending_version(const Provenance& version, const Provenance& pending);

/// Returns whether `installed` is from an earlier release, and `version` replaces it if its files are those
/// of an earlier target of the requested channel.
bool depends_on_earlier_targets(const Provenance& version, const Provenance& installed);

/// The encoding is a `list<string>`, in which earlier releases find the names.
void write_provenance(BlockWriter& blocks, const Provenance& provenance);
Provenance read_provenance(ByteReader& reader);

}  // namespace rankcast
