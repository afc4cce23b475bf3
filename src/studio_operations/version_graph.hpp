// Which published versions have rollback deltas to which others. A content does not name its bases, but a
// rollback delta or a waypoint record is named under its target, and has the timestamp of its source.
#pragma once

#include "studio_operations/publisher_context.hpp"
#include "tree/waypoint.hpp"

namespace rankcast {

/// The results point into the graph.
class VersionGraph {
 public:
  /// `manifests` is a listing of all names.
  explicit VersionGraph(std::vector<Manifest> manifests);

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
  [[nodiscard]] std::set<ContentReference> list_bases(const Manifest& version) const;
  [[nodiscard]] std::optional<ContentId> find_bases_record_id(const Manifest& version) const;
  [[nodiscard]] bool is_successor(const Manifest& version, const Manifest& base) const;

  std::vector<Manifest> versions_;                     ///< The newest first.
  std::map<std::string, Manifest> internal_contents_;  ///< By their names, without the aliases.
  std::vector<Manifest> aliases_;
  std::map<uint64_t, std::set<ContentReference>> bases_by_timestamp_;
};

}  // namespace rankcast
