// The first half of the publish of a tree: it fetches the base versions, and packs the source.
#pragma once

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
};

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
PackedSource pack_source(const TreeArguments& arguments, const std::filesystem::path& temporary_directory,
                         const PublisherContext& context, PublisherOptions& options);

/// Like pack_source(), but it changes no name and packs no rollback. The result has a preview, for which the
/// statement of `kept_tree` counts if that is set.
PackedSource preview_source(const TreeArguments& arguments, const std::filesystem::path& temporary_directory,
                            const PublisherContext& context, PublisherOptions options,
                            const std::optional<PackedSource>& kept_tree);

/// If `options.name` is published with the files of `options.source_path`, makes `options` sign
/// that content again without an upload, and packs the deltas that its public `base_names` lack. Otherwise it
/// returns no value.
std::optional<PackedSource> reuse_published_tree(const TreeArguments& arguments,
                                                 const std::filesystem::path& temporary_directory,
                                                 const PublisherContext& context, PublisherOptions& options);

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
