// A published version from which a new one is derived. The publisher needs no local copy of it.
#pragma once

#include "base/executor.hpp"
#include "client/fetch_output.hpp"
#include "packer/source_tree.hpp"
#include "tree/ancestor.hpp"

namespace rankcast {

using OutputFactory = std::function<Result<std::shared_ptr<FetchOutput>>(Executor&)>;

/// Fetches the content into a new output, and blocks until the fetch has ended.
using ContentFetcher = std::function<Result<>(const OutputFactory&)>;

struct BaseOptions {
  Pack pack;  ///< Its content is the signed manifest.
  ContentFetcher fetch_content;
  std::filesystem::path temporary_path;  ///< A file that will hold parts of the stream, at their offsets.
};

/// Returns whether `files` has the path and the content of `entry`, which belongs to `entry_table`.
bool has_equal_entry(const FileTable& files, const FileTable& entry_table, const TreeEntry& entry);

/// What the statement of a later version needs of a published one.
struct VersionDescription {
  std::string name;
  bool is_directory = false;
  std::optional<ComponentStatement> statement;
  ShortHash table_hash{};    ///< See hash_file_table().
  ShortHash version_hash{};  ///< See VersionIdentity.
  FileTable files;
};

/// Fetches only the index.
Result<VersionDescription> fetch_version_description(const BaseOptions& options);

class BaseVersion {
 public:
  /// Fetches the index, the layout and the chunk pages of a tree, or all of a plain file.
  static Result<BaseVersion> fetch(FileSystem& file_system, BaseOptions options, size_t thread_count,
                                   PackProgress& progress);

  /// Returns a reader of `ranges` of the stream, which are sorted and disjoint.
  [[nodiscard]] Result<StreamReader> fetch_ranges(std::span<const ByteRange> ranges) const;

  [[nodiscard]] VersionDescription describe_version() const;
  [[nodiscard]] const Pack& get_pack() const { return options_.pack; }
  [[nodiscard]] const Manifest& get_manifest() const { return *options_.pack.content; }
  [[nodiscard]] bool is_tree() const { return get_manifest().format == ContentFormat::kTree; }

  /// Returns whether the base has a path that `files` lacks, or at which `files` has another type.
  [[nodiscard]] bool has_other_paths(const FileTable& files) const;

  /// Returns whether a version with `files` must contain no key, no name and no other byte of the base. Such
  /// a base has unreleased files that the version drops or changes, and they must stay secret if the base is
  /// cancelled.
  [[nodiscard]] bool is_confidential(const FileTable& files) const;

  TreeFooter footer;
  PreloadPlan plan;
  std::vector<Ancestor> ancestors;
  TreeIndex index;
  PackLayout layout;  ///< It has no extents if the content is not worth referencing.
  ChunkTable chunks;

 private:
  BaseVersion(FileSystem& file_system, BaseOptions options)
      : file_system_(&file_system), options_(std::move(options)) {}

  Result<> fetch_tree();
  Result<> fetch_plain_file(size_t thread_count, PackProgress& progress);

  FileSystem* file_system_;
  BaseOptions options_;
};

}  // namespace rankcast
