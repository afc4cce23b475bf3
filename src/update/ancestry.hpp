// What the publisher has stated with `--base`: which versions precede a version, and their names.
#pragma once

#include <set>

#include "tree/short_hash.hpp"

namespace rankcast {

/// A direct or indirect base.
struct NamedBase {
  std::string name;
  ShortHash version_hash{};
  size_t distance = 1;  ///< 1 for a direct base.
};

struct Ancestry {
  ShortHash version_hash{};         ///< See VersionIdentity.
  std::set<ShortHash> base_hashes;  ///< Of the direct and indirect bases.

  /// Those of `base_hashes` that are only one of several bases of another version. That can be the game of an
  /// expansion, which reuses data of an earlier expansion.
  std::set<ShortHash> secondary_hashes;

  /// False if release 3e2d03f has published the version, or an earlier release has installed or preloaded it.
  bool has_indirect_bases = false;

  /// See has_retired_program(). A record has the retired paths without their types.
  bool has_dropped_program = false;

  /// The nearest are first. They end at each base that is not numbered like the version, and are not stored.
  std::vector<NamedBase> named_bases;

  /// Of the nearest base whose name was searched without success. It is not stored.
  std::optional<size_t> unnamed_base_distance;

  [[nodiscard]] bool contains_version(const ShortHash& hash) const {
    return hash == version_hash || base_hashes.contains(hash);
  }
  [[nodiscard]] bool is_direct_relative(const Ancestry& other) const {
    return contains_version(other.version_hash) || other.contains_version(version_hash);
  }
  [[nodiscard]] bool is_secondary_relative(const Ancestry& other) const {
    return secondary_hashes.contains(other.version_hash) || other.secondary_hashes.contains(version_hash);
  }
  [[nodiscard]] bool has_common_version(const Ancestry& other) const;
  [[nodiscard]] const NamedBase* find_named_base(const ShortHash& hash) const;

  /// Returns the nearest base that is not numbered like `version_name`, or nullptr.
  [[nodiscard]] const NamedBase* find_foreign_base(std::string_view version_name) const;
};

/// The text has no names.
std::string format_ancestry(const Ancestry& ancestry);
std::optional<Ancestry> parse_ancestry(std::string_view text);

}  // namespace rankcast
