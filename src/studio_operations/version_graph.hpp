// Which published versions have rollback deltas to which others. A content does not name its bases, but a
// rollback delta or a waypoint record is named under its target, and has the timestamp of its source.
#pragma once

#include "studio_operations/publisher_context.hpp"
#include "tree/waypoint.hpp"

namespace rankcast {

/// Returns the timestamp of a delta that leads from the version with `version_timestamp`, and that survives
/// its cancellation, because a released name has had the same file.
constexpr uint64_t get_retained_timestamp(uint64_t version_timestamp) { return version_timestamp + 1; }

/// The same for a delta that an earlier name under embargo has published too.
constexpr uint64_t get_shared_timestamp(uint64_t version_timestamp) { return version_timestamp + 2; }

/// The results point into the graph.
class VersionGraph {
 public:
  /// `manifests` is a listing of all names.
  explicit VersionGraph(std::vector<Manifest> manifests);

  [[nodiscard]] std::span<const Manifest> get_versions() const { return versions_; }

  // These return nullptr if the graph has none.
  [[nodiscard]] const Manifest* find_version(const ContentReference& reference) const;
  [[nodiscard]] const Manifest* find_source(const Manifest& internal_content) const;
  [[nodiscard]] const Manifest* find_bases_record(const Manifest& version) const;

  /// Returns the targets of the deltas from `version`.
  [[nodiscard]] std::set<ContentReference> list_bases(const Manifest& version) const;

  /// Returns whether `version` has an alias of `base`, which was published under embargo.
  [[nodiscard]] bool has_dependency(const Manifest& version, const ContentReference& base) const;

  /// Returns the public trees to which a delta leads from `version`, and those of its released dependencies
  /// that it does not have through another one. The result is empty if it has no released dependency.
  [[nodiscard]] std::vector<Manifest> list_released_bases(const Manifest& version) const;

  /// Returns the public versions to which a delta leads from `source`, the newest first.
  [[nodiscard]] std::vector<const Manifest*> list_delta_targets(const VersionIdentity& source) const;

  /// The same, for a delta or a route.
  [[nodiscard]] std::vector<const Manifest*> list_route_targets(const VersionIdentity& source) const;

  /// Returns another version that can need the result of list_outgoing_contents(), preferably a public one,
  /// or nullptr.
  [[nodiscard]] const Manifest* find_version_with_shared_deltas(const Manifest& version) const;

  /// Returns the deltas and records that lead from an installation of `version` to other versions.
  [[nodiscard]] std::vector<Manifest> list_outgoing_contents(const Manifest& version) const;

  /// Returns those, and all aliases, deltas and records that are named under `version`.
  [[nodiscard]] std::vector<Manifest> list_internal_names(const Manifest& version) const;

  /// Returns each base and successor of `version` that no delta connects without it.
  [[nodiscard]] std::vector<std::pair<const Manifest*, const Manifest*>> list_broken_chains(
      const Manifest& version) const;

  [[nodiscard]] bool has_public_successor(const Manifest& version) const;

 private:
  using NameFunction = std::function<std::string(const Manifest& target)>;

  [[nodiscard]] std::vector<const Manifest*> list_targets(std::span<const NameFunction> name_functions) const;
  [[nodiscard]] std::set<uint64_t> list_delta_timestamps(const Manifest& version) const;
  [[nodiscard]] std::optional<ContentId> find_bases_record_id(const Manifest& version) const;
  [[nodiscard]] bool is_successor(const Manifest& version, const Manifest& base) const;

  std::vector<Manifest> versions_;                     ///< The newest first.
  std::map<std::string, Manifest> internal_contents_;  ///< By their names, without the aliases.
  std::vector<Manifest> aliases_;
  std::map<uint64_t, std::set<ContentReference>> bases_by_timestamp_;
};

}  // namespace rankcast
