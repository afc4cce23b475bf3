// The first half of the publish of a tree: it fetches the base versions, and packs the source.
#pragma once

#include "content/trust_store.hpp"
#include "origin_client/publisher_node.hpp"
#include "packer/component_arguments.hpp"
#include "packer/update_preview.hpp"
#include "studio_operations/waypoint_records.hpp"

namespace rankcast {

inline constexpr int kMaxCompressionLevel = 19;

struct TreeArguments {
  std::vector<std::string> base_names;
  std::vector<std::string> trust_specifications;
  std::optional<int> compression_level;
  bool is_embargoed = false;
  ComponentArguments component;
  std::vector<std::string> excluded_patterns;

  /// The operations load it from `trust_specifications` once, because a file can be a pipe.
  TrustStore trust_store;

  /// Replaces the statement that `component` gives. See fetch_recorded_statement().
  std::optional<ComponentStatement> recorded_statement;
};

/// A preview changes no name and packs no rollback, and its PackedSource has a `preview`.
enum class PackPurpose : uint8_t { kPublish, kPreview };

/// A rollback delta in the temporary directory.
struct PackedRollback {
  std::string target_name;
  std::string name;
  std::filesystem::path path;
  std::optional<uint64_t> source_timestamp;  ///< Set unless it leads from the version itself.
};

struct PackedSource {
  TreeSummary summary;
  uint64_t update_offset = 0;  ///< See TreeFooter.
  std::vector<Manifest> alias_contents;
  std::vector<PackedRollback> rollbacks;
  VersionLineage lineage;
  std::optional<std::string> uninstallable_link_path;  ///< On Windows.
  std::vector<ContentReference> required_bases;        ///< They must still be published at the vote.
  std::vector<Manifest> unreadable_bases;  ///< Under the embargo of an earlier key, so they have no deltas.
  std::optional<ComponentStatement> statement;
  std::vector<std::string> unadopted_base_names;  ///< See list_unadopted_bases().
  std::vector<std::string> unmatched_patterns;    ///< Of TreeArguments::excluded_patterns.
  std::optional<VersionPreview> preview;
};

bool needs_packing(const TreeArguments& arguments, const std::filesystem::path& source_path);

/// Packs `options.source_path` into `temporary_directory`, and makes `options` publish the result.
PackedSource pack_source(PackPurpose purpose, const TreeArguments& arguments,
                         const std::filesystem::path& temporary_directory, const PublisherContext& context,
                         PublisherOptions& options);

/// If `options.name` is published with the files of `options.source_path`, makes `options` sign
/// that content again without an upload, and packs the deltas that its public `base_names` lack. Otherwise it
/// returns no value.
std::optional<PackedSource> reuse_published_tree(PackPurpose purpose, const TreeArguments& arguments,
                                                 const std::filesystem::path& temporary_directory,
                                                 const PublisherContext& context, PublisherOptions& options);

/// Returns the statement with which `options.name` was published, if it has a record of it. With that, the
/// packer reproduces a version whose index is damaged, and whose adopted names are unpublished.
std::optional<ComponentStatement> fetch_recorded_statement(const TreeArguments& arguments,
                                                           const std::filesystem::path& temporary_directory,
                                                           const PublisherContext& context,
                                                           const PublisherOptions& options);

/// Packs the deltas between the published version `options.name` and a public one, which it reads from the
/// origins. The result has only its rollbacks and its lineage.
PackedSource pack_missing_deltas(const ContentReference& base_reference,
                                 const std::filesystem::path& temporary_directory,
                                 const PublisherContext& context, const PublisherOptions& options);

/// Reads the indexes of the public trees `bases`, and returns at most kMaxBaseCount that are directories.
std::vector<Waypoint> fetch_directory_waypoints(std::span<const Manifest> bases,
                                                const std::filesystem::path& temporary_directory,
                                                const PublisherContext& context,
                                                const PublisherOptions& options);

}  // namespace rankcast
